package replica_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/raft/replica/replicatest"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

func TestSecondProcessWithTheAddressOfAMemberDoesNotEvictIt(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{SpareCount: 1})
	values := commitValues(t, g, 3, 100)
	requireReplicated(t, g, values)
	duplicate := g.Nodes[3]
	duplicate.Endpoint = transport.NewEndpoint(transport.Config{Address: g.Nodes[1].Address})
	t.Cleanup(func() { _ = duplicate.Endpoint.Close() })
	duplicate.Open()
	replicatest.WaitUntil(t, "the leader refuses the duplicate", func() bool {
		if g.WaitForLeader() == g.Nodes[1] {
			_ = g.Nodes[1].Replica.TransferLeadership(t.Context(), "") // The next poll repeats it.
		}
		return strings.Contains(duplicate.Replica.GetStatus().Detail, "another process answers at "+g.Nodes[1].Address)
	})
	require.Empty(t, duplicate.Replica.GetStatus().Members)
	duplicate.Kill()
	requireReplicated(t, g, values)
}

func TestCopiedDirectoryIsRefusedAtAnotherAddress(t *testing.T) {
	t.Parallel()
	g := replicatest.Start(t, replicatest.Options{SpareCount: 1})
	requireReplicated(t, g)
	g.Nodes[1].Kill()
	copyDisk(t, g.Nodes[1]).restoreTo(t, g.Nodes[3])
	var err error
	g.Nodes[3].Replica, err = replica.Open(g.Nodes[3].MakeConfig())
	require.ErrorContains(t, err, "belongs to the replica with peer address "+g.Nodes[1].Address)
}
