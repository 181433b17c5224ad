//go:build extended

package differential

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// followerServer sends read-only commands to a follower, and the others to the leader.
type followerServer struct {
	leader            clusterServer
	follower          *connection
	followerReadCount int
}

func (s *followerServer) execute(args ...string) []byte {
	if row, err := command.Lookup(commandtest.ToArguments(args...)); err == nil && row.Has(command.ReadOnly) {
		if reply := s.follower.execute(args...); !bytes.HasPrefix(reply, []byte("-MOVED ")) {
			s.followerReadCount++
			return reply
		}
	}
	return s.leader.execute(args...)
}

func TestFollowerMatchesValkey(t *testing.T) {
	forEachProtocol(t, func(t *testing.T, protocol int) {
		cluster := clustertest.Start(t, clustertest.Options{})
		slotkv := &followerServer{leader: clusterServer{t: t, protocol: protocol}, follower: dial(t, "tcp", cluster.FindFollowers(0)[0].ClientAddress, protocol)}
		slotkv.leader.connect(cluster.FindLeader(0).ClientAddress)
		slotkv.follower.execute("readonly")
		commandCount := *commandCountFlag / 4
		newRunner(t, slotkv, protocol).run(commandCount, func(int) {}, func(int) {})
		require.Greater(t, slotkv.followerReadCount, commandCount/10)
	})
}
