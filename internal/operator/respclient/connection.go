// Package respclient is the project's RESP2 client: a Connection to one node, a Pool of
// connections to any nodes, and a Router that finds the owner of a slot.
package respclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
)

// dialTimeout covers the TCP connection, the TLS handshake and AUTH.
const dialTimeout = 2 * time.Second

// ReplyError is the text of a node's error reply.
type ReplyError string

func (e ReplyError) Error() string { return string(e) }

// dialError is a failure of the network before the first command.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// markDialError leaves the rejection of a certificate or a password unmarked, because a retry would not change it.
func markDialError(err error) error {
	operationError, isOperationError := errors.AsType[*net.OpError](err)
	isTLSAlert := isOperationError && operationError.Op == "remote error"
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError && !isTLSAlert || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return dialError{err}
	}
	return err
}

// IsDialError reports whether err is a failure to connect, the TLS handshake and AUTH included, so that no command was sent.
func IsDialError(err error) bool {
	_, isDialError := errors.AsType[dialError](err)
	return isDialError
}

// Connection is a socket and its unread replies. It never resends a command, and is not safe for concurrent use.
type Connection struct {
	net.Conn
	*resp.ReplyReader
}

// NewConnection wraps a connected socket.
func NewConnection(socket net.Conn) *Connection {
	return &Connection{socket, resp.NewReplyReader(socket)}
}

// Dial returns an authenticated connection to the node at address.
func Dial(ctx context.Context, address string, credentials auth.ClientCredentials) (*Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	dial := new(net.Dialer).DialContext
	if credentials.TLS != nil {
		dial = (&tls.Dialer{Config: credentials.TLS}).DialContext
	}
	socket, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, markDialError(err)
	}
	c := NewConnection(socket)
	if credentials.Password != "" {
		if _, err := c.Do(ctx, "AUTH", cmp.Or(credentials.User, "default"), credentials.Password); err != nil {
			_ = c.Close()
			return nil, fmt.Errorf("AUTH on %s: %w", address, markDialError(err))
		}
	}
	return c, c.SetDeadline(time.Time{})
}

// Exchange sends an encoded request in one write, and passes each of replyCount encoded replies to
// handleReply as it arrives. A reply is valid only during that call. An error closes the connection.
func (c *Connection) Exchange(deadline time.Time, request []byte, replyCount int, handleReply func([]byte)) error {
	if err := c.SetDeadline(deadline); err != nil {
		return err
	}
	// A node stops reading a long pipeline until its replies are read.
	writeResult := make(chan error, 1)
	go func() {
		_, err := c.Write(request)
		writeResult <- err
	}()
	for range replyCount {
		reply, err := c.ReadRaw()
		if err != nil {
			_ = c.Close()
			<-writeResult //nolint:errcheck // The read error is the one to report.
			return err
		}
		handleReply(reply)
	}
	err := <-writeResult
	if err != nil {
		_ = c.Close()
	}
	return err
}

// DoPipeline returns one reply for each command, error replies included. If ctx ends first, it closes the connection.
func (c *Connection) DoPipeline(ctx context.Context, commands ...[]string) (replies []resp.Value, err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	var request resp.Writer
	for _, args := range commands {
		request.WriteCommand(args...)
	}
	stopClose := context.AfterFunc(ctx, func() { _ = c.Close() })
	err = c.Exchange(time.Time{}, request.Bytes(), len(commands), func(encoded []byte) {
		reply, _, _ := resp.ParseValue(bytes.Clone(encoded)) // Exchange has parsed it.
		replies = append(replies, reply)
	})
	if !stopClose() {
		return nil, ctx.Err()
	}
	return replies, err
}

// Do returns the reply to one command, or a ReplyError. Each argument is formatted as by fmt.Sprint, except a []byte.
func (c *Connection) Do(ctx context.Context, args ...any) (resp.Value, error) {
	command := make([]string, len(args))
	for index, argument := range args {
		switch argument := argument.(type) {
		case string:
			command[index] = argument
		case []byte:
			command[index] = string(argument)
		default:
			command[index] = fmt.Sprint(argument)
		}
	}
	replies, err := c.DoPipeline(ctx, command)
	if err != nil {
		return resp.Value{}, err
	}
	if replies[0].Kind == resp.KindError {
		return replies[0], ReplyError(replies[0].Bytes)
	}
	return replies[0], nil
}

// isReusable reports whether an idle connection is open at both ends and has no unread bytes.
func (c *Connection) isReusable() bool {
	socket := c.Conn
	if encrypted, ok := socket.(*tls.Conn); ok {
		socket = encrypted.NetConn()
	}
	descriptor, err := socket.(syscall.Conn).SyscallConn()
	if err == nil {
		_ = descriptor.Control(func(fd uintptr) {
			_, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		})
	}
	return errors.Is(err, syscall.EAGAIN) && c.CountBufferedBytes() == 0
}
