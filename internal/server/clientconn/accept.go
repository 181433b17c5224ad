package clientconn

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"
)

const acceptRetryDelay = 20 * time.Millisecond

// AcceptConnections passes each connection of listener to admit until ctx ends, and then returns nil. It closes listener.
func AcceptConnections(ctx context.Context, listener net.Listener, logger *slog.Logger, admit func(*net.TCPConn)) error {
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for isFailing := false; ; {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			isFailing = false
			tcpConn, isTCP := conn.(*net.TCPConn)
			if !isTCP {
				_ = conn.Close()
				return fmt.Errorf("client listener returned a %T, expected a *net.TCPConn", conn)
			}
			admit(tcpConn)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// Running out of descriptors must not stop the process.
			if !isFailing {
				logger.Warn("cannot accept client connections", "error", err)
			}
			isFailing = true
			time.Sleep(acceptRetryDelay)
		}
	}
}
