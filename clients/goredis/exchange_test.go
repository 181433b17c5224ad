package goredis

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

const counterKey = "counter"

var errHandshake = &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}

// serveIncrement refuses HELLO, and closes connection at the INCR of counterKey, after a reply if sendsReply is set.
func serveIncrement(connection net.Conn, sendsReply bool) {
	defer connection.Close()
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		if strings.EqualFold(lines.Text(), "hello") {
			_, _ = connection.Write([]byte("-ERR unknown command 'hello'\r\n")) // The client reports a failure.
		} else if lines.Text() == counterKey {
			if sendsReply {
				_, _ = connection.Write([]byte(":1\r\n")) // The client reports a failure.
			}
			return
		}
	}
}

// newTestClient passes the 1-based number of each dial to dial.
func newTestClient(t *testing.T, dial func(dialNumber int32) (net.Conn, error)) *redis.Client {
	var dialCount atomic.Int32
	client := redis.NewClient(&redis.Options{
		Protocol: 2, DisableIdentity: true, DialerRetries: 1, PoolSize: 100,
		Dialer: func(context.Context, string, string) (net.Conn, error) { return dial(dialCount.Add(1)) },
	})
	t.Cleanup(func() { client.Close() })
	return Protect(client)
}

func connectToServer(sendsReply bool) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		defer listener.Close()
		if connection, err := listener.Accept(); err == nil {
			serveIncrement(connection, sendsReply)
		}
	}()
	return net.Dial("tcp", listener.Addr().String())
}

func TestResendContinuesAfterAFailedHandshake(t *testing.T) {
	client := newTestClient(t, func(dialNumber int32) (net.Conn, error) {
		if dialNumber == 2 {
			return nil, errHandshake
		}
		return connectToServer(dialNumber > 1)
	})
	if value, err := client.Incr(t.Context(), counterKey).Result(); value != 1 || err != nil {
		t.Fatalf("INCR returned %d and the error %v, expected 1 and no error", value, err)
	}
}

func TestFailedHandshakeOfTheLastResendLeavesTheOutcomeUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := newTestClient(t, func(dialNumber int32) (net.Conn, error) {
		if dialNumber == 1 {
			return connectToServer(false)
		} else if dialNumber > 2 {
			cancel()
		}
		return nil, errHandshake
	})
	if err := client.Incr(ctx, counterKey).Err(); !errors.Is(err, ErrUnknownOutcome) {
		t.Fatalf("INCR returned the error %v, expected ErrUnknownOutcome", err)
	}
}

func TestFailedHandshakeOfTheFirstAttemptIsReturned(t *testing.T) {
	client := newTestClient(t, func(int32) (net.Conn, error) { return nil, errHandshake })
	if err := client.Incr(t.Context(), counterKey).Err(); !errors.Is(err, errHandshake) {
		t.Fatalf("INCR returned the error %v, expected %v", err, errHandshake)
	}
}
