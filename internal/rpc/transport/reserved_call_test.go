package transport

import (
	"context"
	"net"
	"net/http/httptrace"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBrokenCallLeavesTheReservedConnectionOpen(t *testing.T) {
	const method = Method[bool, bool]("test.block")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := NewEndpoint(Config{Address: listener.Addr().String(), TLS: newPeerTLS(t)})
	go func() { _ = endpoint.Serve(listener) }()
	defer endpoint.Close()
	blockedContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	method.Handle(endpoint, func(ctx context.Context, blocks bool) (bool, error) {
		if blocks {
			cancel()
			<-ctx.Done()
		}
		return true, nil
	})
	var isReused bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
	_, err = method.CallReserved(ctx, endpoint, endpoint.GetAddress(), false)
	require.NoError(t, err)
	_, err = method.Call(blockedContext, endpoint, endpoint.GetAddress(), true)
	require.Error(t, err)
	_, err = method.CallReserved(ctx, endpoint, endpoint.GetAddress(), false)
	require.NoError(t, err)
	require.True(t, isReused)
}
