// Package transporttest starts endpoints for tests.
package transporttest

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// StartEndpoint serves an endpoint on a free loopback port until the test ends.
func StartEndpoint(t testing.TB) *transport.Endpoint {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := transport.NewEndpoint(transport.Config{Address: listener.Addr().String()})
	go func() { _ = endpoint.Serve(listener) }()
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}
