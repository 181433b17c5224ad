package api_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestCheckClusterIDDoesNotWaitForSilentController(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	controllers := []string{silent.Addr().String()}
	for range 2 {
		controller := transporttest.StartEndpoint(t)
		controller.SetClusterID("first")
		api.GetClusterID.Handle(controller, func(context.Context, api.Empty) (string, error) { return "first", nil })
		controllers = append(controllers, controller.GetAddress())
	}
	node := transporttest.StartEndpoint(t)

	node.SetClusterID("first")
	require.NoError(t, api.CheckClusterID(t.Context(), node, controllers))
	node.SetClusterID("second")
	err = api.CheckClusterID(t.Context(), node, controllers)
	require.True(t, transport.HasCode(err, transport.CodeWrongCluster), err)
}
