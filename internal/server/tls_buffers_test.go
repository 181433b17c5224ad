package server

import (
	"crypto/tls"
	"net"
	"reflect"
	"strconv"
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
	serverTLS, clientTLS := createCertificates(t)
	s := startTestShard(t, Config{TLS: serverTLS})
	clientTLS.ServerName = "127.0.0.1"
	clients := []*testClient{s.connectWithTLS(clientTLS), newTestClient(t, tls.Client(fragmentingConn{s.connect().conn}, clientTLS))}
	message := strings.Repeat("0123456789", 6000)
	for _, client := range append(clients, clients...) {
		client.requireExchange("ECHO "+message, "$"+strconv.Itoa(len(message))+" "+message)
	}
	connections := s.findLeader().server.listClients()
	require.Len(t, connections, len(clients))
	for _, idle := range connections {
		waitUntil(t, "the connection is idle", func() bool { return !idle.socket.hasEvent(socketOwned) })
		conn := reflect.ValueOf(idle.replies.stream.(*tlsStream).Conn).Elem()
		for _, index := range tlsBufferIndexes {
			require.LessOrEqual(t, conn.Field(index).FieldByName("buf").Cap(), maxIdleTLSBufferBytes)
		}
	}
}
