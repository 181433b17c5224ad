package clientconn

import (
	"crypto/tls"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fragmentingConn makes each record arrive in several reads.
type fragmentingConn struct{ net.Conn }

func (c fragmentingConn) Write(data []byte) (count int, err error) {
	for count < len(data) && err == nil {
		var written int
		written, err = c.Conn.Write(data[count:min(count+3000, len(data))])
		count += written
		time.Sleep(time.Millisecond)
	}
	return count, err
}

func TestIdleTLSConnectionReleasesItsBuffers(t *testing.T) {
	require.Len(t, tlsBufferIndexes, 2, "the fields of tls.Conn have changed")
	server := startEchoServer(t, defaultMemoryBytes)
	clients := []net.Conn{tls.Client(server.dialTCP(), server.clientTLS), tls.Client(fragmentingConn{server.dialTCP()}, server.clientTLS)}
	for _, client := range append(clients, clients...) {
		requireEcho(t, client, strings.Repeat("0123456789", 6000))
	}
	for range clients {
		idle := <-server.established
		require.Eventually(t, func() bool { return idle.Signal(0) }, testTimeout, time.Millisecond)
		conn := reflect.ValueOf(idle.Stream.(*tlsStream).Conn).Elem()
		for _, index := range tlsBufferIndexes {
			require.LessOrEqual(t, conn.Field(index).FieldByName("buf").Cap(), maxIdleTLSBufferBytes)
		}
		idle.Handler.HandleWake()
	}
}
