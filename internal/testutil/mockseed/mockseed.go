// Package mockseed serves scripted RESP replies to the operator's commands.
package mockseed

import (
	"encoding/json"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
)

// StartServer returns the address of a server that answers each raw request with the result of getReply, until t ends.
// getReply receives that address, and may be called concurrently.
func StartServer(t *testing.T, getReply func(address, request string) string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	address := listener.Addr().String()
	serveConnection := func(connection net.Conn) {
		defer connection.Close()
		for requests := resp.NewReplyReader(connection); ; {
			request, err := requests.ReadRaw()
			if err != nil {
				return
			}
			_, _ = connection.Write([]byte(getReply(address, string(request)))) // After a failure, the next read fails too.
		}
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go serveConnection(connection)
		}
	}()
	return address
}

// EncodeReply returns response as JSON in a bulk string.
func EncodeReply(t *testing.T, response any) string {
	encoded, err := json.Marshal(response)
	assert.NoError(t, err)
	return fmt.Sprintf("$%d\r\n%s\r\n", len(encoded), encoded)
}
