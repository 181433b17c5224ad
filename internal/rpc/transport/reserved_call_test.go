package transport_test

import (
	"context"
	"net/http/httptrace"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestBrokenCallLeavesTheReservedConnectionOpen(t *testing.T) {
	const method = transport.Method[bool, bool]("test.block")
	client, server := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	blockedContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	method.Handle(server, func(ctx context.Context, blocks bool) (bool, error) {
		if blocks {
			cancel()
			<-ctx.Done()
		}
		return true, nil
	})
	var isReused bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused = info.Reused }})
	_, err := method.CallReserved(ctx, client, server.GetAddress(), false)
	require.NoError(t, err)
	_, err = method.Call(blockedContext, client, server.GetAddress(), true)
	require.Error(t, err)
	_, err = method.CallReserved(ctx, client, server.GetAddress(), false)
	require.NoError(t, err)
	require.True(t, isReused)
}
