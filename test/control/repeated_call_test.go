package control

import (
	"bytes"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// startDuplicatingProxy returns the address of a RESP proxy that runs each controller call twice on
// the node at nodeAddress and returns the second reply, as a retry after a lost reply does.
func startDuplicatingProxy(t *testing.T, nodeAddress string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { _ = duplicateControllerCalls(client, nodeAddress) }()
		}
	}()
	return listener.Addr().String()
}

func duplicateControllerCalls(client net.Conn, nodeAddress string) error {
	defer client.Close()
	node, err := net.Dial("tcp", nodeAddress)
	if err != nil {
		return err
	}
	defer node.Close()
	requests, replies := resp.NewReplyReader(client), resp.NewReplyReader(node)
	for {
		request, err := requests.ReadRaw()
		if err != nil {
			return err
		}
		sendCount := 1
		if bytes.Contains(request, []byte("CONTROLLER")) {
			sendCount = 2
		}
		var reply []byte
		for range sendCount {
			if _, err := node.Write(request); err != nil {
				return err
			}
			if reply, err = replies.ReadRaw(); err != nil {
				return err
			}
		}
		if _, err := client.Write(reply); err != nil {
			return err
		}
	}
}

func TestRepeatedControllerCallTakesEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{SpareCount: 1})
	proxyAddress := startDuplicatingProxy(t, cluster.ListNodes()[0].ClientAddress)
	spare := cluster.ListNodes()[3]
	waitForStatus(t, cluster, "the spare is registered", func(status api.ClusterStatus) bool { return len(status.Spares) == 1 })
	cluster.Kill(spare)
	waitForStatus(t, cluster, "the spare is down", func(status api.ClusterStatus) bool { return status.Spares[0].IsDown })

	clustertest.RequireSuccess(t, "replica", "forget", spare.ClientAddress, "--seed", proxyAddress)
	require.Empty(t, runJSON[api.ClusterStatus](t, cluster, "status").Spares)
	requireRefusal(t, cluster, "replica forget "+spare.ClientAddress, "no node has the address")
}
