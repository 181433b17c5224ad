package clients

import (
	"fmt"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func TestConnectionFloodMeetsTheLimitAndSparesConnectedClients(t *testing.T) {
	const excessCount = 100
	cluster := clustertest.Start(t, clustertest.Options{MemoryBytes: 64 << 20})
	leader := cluster.FindLeader(0)
	client := cluster.NewNodeClient(leader).Conn()
	defer client.Close()
	maxClients, err := strconv.Atoi(client.ConfigGet(t.Context(), "maxclients").Val()["maxclients"])
	require.NoError(t, err)

	var flood []net.Conn
	for range maxClients + excessCount {
		conn, err := net.Dial("tcp", leader.ClientAddress)
		require.NoError(t, err)
		defer conn.Close()
		flood = append(flood, conn)
		if len(flood) <= maxClients/2 {
			// An announced length must not reserve memory.
			_, err = fmt.Fprint(conn, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$30000000\r\n")
			require.NoError(t, err)
		}
	}
	last := flood[len(flood)-1]
	require.NoError(t, last.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	reply, err := resp.NewReplyReader(last).ReadValue()
	require.NoError(t, err)
	require.Equal(t, "ERR max number of clients reached", string(reply.Bytes))

	require.NoError(t, client.Set(t.Context(), "key", "value", 0).Err())
	info := client.InfoMap(t.Context())
	require.Equal(t, strconv.Itoa(maxClients), info.Item("Clients", "connected_clients"))
	require.Equal(t, "0", info.Item("Memory", "mem_clients_normal"))
	t.Logf("RSS with %d connections: %s bytes", maxClients, info.Item("Memory", "used_memory_rss"))
}
