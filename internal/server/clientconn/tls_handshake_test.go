package clientconn

import (
	"crypto/tls"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var longProtocolList = slices.Repeat([]string{strings.Repeat("x", 250)}, 40)

func TestLargeHandshakesAreCountedSeparately(t *testing.T) {
	server := startEchoServer(t, defaultMemoryBytes)
	server.clientTLS.NextProtos = longProtocolList
	server.clientTLS.VerifyConnection = func(tls.ConnectionState) error {
		require.Len(t, server.limiter.large, 1)
		return nil
	}
	requireEcho(t, tls.Client(server.dialTCP(), server.clientTLS), "text")
	require.Empty(t, server.limiter.large)
}

func TestStalledLargeHandshakeExcludesNoLargeHandshake(t *testing.T) {
	server := startEchoServer(t, 1<<20)
	require.Equal(t, 1, cap(server.limiter.large))
	require.Greater(t, cap(server.limiter.started), 1)
	// The record holds 12 KiB of a ClientHello of 16 KiB.
	stalled := server.dialTCP()
	_, err := io.WriteString(stalled, "\x16\x03\x01\x30\x00\x01\x00\x40\x00"+strings.Repeat("x", 12<<10-4))
	require.NoError(t, err)
	_, err = io.ReadAll(stalled)
	require.NoError(t, err)
	server.clientTLS.NextProtos = longProtocolList
	require.Eventually(t, func() bool {
		conn, err := tls.Dial("tcp", server.address, server.clientTLS)
		return err == nil && conn.Close() == nil
	}, testTimeout, time.Millisecond)
}

func TestHandshakeThatSendsSingleBytesExcludesNoOther(t *testing.T) {
	server := startEchoServer(t, 1)
	require.Equal(t, 1, cap(server.limiter.started))
	// The first record starts a ClientHello of 4 KiB, and the second one never completes.
	slow := server.dialTCP()
	_, err := io.WriteString(slow, "\x16\x03\x01\x00\x04\x01\x00\x10\x00\x16\x03\x01\x10\x00")
	for start := time.Now(); err == nil; time.Sleep(50 * time.Millisecond) {
		require.Less(t, time.Since(start), testTimeout/2, "the handshake keeps its permit")
		_, err = io.WriteString(slow, "x")
	}
	// The next handshake has only repeatedStallTimeout, which a loaded machine can exceed.
	for deadline := time.Now().Add(testTimeout); ; {
		start, conn := time.Now(), tls.Client(server.dialTCP(), server.clientTLS)
		if _, err = io.WriteString(conn, "x"); err == nil {
			_, err = conn.Read(make([]byte, 1))
		}
		if err == nil || time.Since(start) < repeatedStallTimeout || time.Now().After(deadline) {
			break
		}
	}
	require.NoError(t, err)
}

func TestHandshakeWaitsForAProcessor(t *testing.T) {
	server := startEchoServer(t, defaultMemoryBytes)
	established, limiter := tls.Client(server.dialTCP(), server.clientTLS), server.limiter
	requireEcho(t, established, "first")
	for range cap(limiter.computing) {
		limiter.acquireProcessor()
	}
	// A record that is incomplete starts no handshake.
	_, err := io.WriteString(server.dialTCP(), "\x16")
	require.NoError(t, err)
	conn, result := tls.Client(server.dialTCP(), server.clientTLS), make(chan error, 1)
	go func() { result <- conn.Handshake() }()
	require.Eventually(t, func() bool { return len(limiter.started) > 0 }, testTimeout, time.Millisecond)
	requireEcho(t, established, "second")
	require.Empty(t, result)
	require.Len(t, limiter.started, 1)
	limiter.releaseProcessor(time.Now())
	require.NoError(t, <-result)
}
