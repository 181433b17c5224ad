//go:build extended

package differential

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// clusterServer sends commands to the node that serves the test's slot.
type clusterServer struct {
	t          *testing.T
	protocol   int
	connection *connection
}

func (s *clusterServer) connect(address string) {
	if s.connection != nil {
		require.NoError(s.t, s.connection.Close())
	}
	s.connection = dial(s.t, "tcp", address, s.protocol)
}

func (s *clusterServer) execute(args ...string) []byte {
	const maxRedirects = 16
	reply := s.connection.execute(args...)
	for redirectCount := 0; redirectCount < maxRedirects && bytes.HasPrefix(reply, []byte("-MOVED ")); redirectCount++ {
		s.connect(strings.Fields(string(reply))[2])
		reply = s.connection.execute(args...)
	}
	return reply
}

// Every other round runs during a migration of its slot. Between rounds, the
// slot's leader or all replicas of its shard are killed and restarted.
func TestClusterMatchesValkeyAcrossMigrationsAndRestarts(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol int) {
		cluster := clustertest.Start(t, clustertest.Options{ShardCount: 2})
		id := slot.HashKey([]byte(keyPrefix))
		owner := cluster.FindOwner(id)
		slotkv := &clusterServer{t: t, protocol: protocol}
		slotkv.connect(owner.ClientAddress)

		var migration api.Migration
		startRound := func(round int) {
			if round%2 == 0 {
				migration = cluster.StartMigration(strconv.Itoa(int(id)), 1-owner.Shard)
			}
		}
		finishRound := func(round int) {
			switch {
			case round%2 == 0:
				final := cluster.WaitForMigration(migration)
				require.Equal(t, api.MigrationSucceeded, final.State, final.Message)
			case round%6 == 1:
				cluster.Restart(owner)
			case round%6 == 3:
				cluster.Restart(cluster.ListShardNodes(owner.Shard)...)
			}
			cluster.WaitUntilReady()
			owner = cluster.FindOwner(id)
			slotkv.connect(owner.ClientAddress)
		}
		newRunner(t, slotkv, protocol).run(*commandCountFlag/4, startRound, finishRound)
	})
}
