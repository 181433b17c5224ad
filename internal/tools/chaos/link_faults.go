package chaos

import (
	"context"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
)

// pickLink makes two processes the targets and returns their peer addresses. The second is
// usually another group's leader, because migrations and heartbeats use the links between leaders.
func (f *fault) pickLink() (first, second []string) {
	target := pickRandom(f.random, f.targets)
	peers := localcluster.ExcludeProcesses(f.cluster.Processes, target)
	var leaders []*localcluster.Process
	for _, group := range f.raftGroups {
		if leader := group.findLeader(f.status.Load()); leader != target && group.migrationCount.Load() > 0 {
			leaders = append(leaders, leader)
		}
	}
	if len(leaders) > 0 && f.random.IntN(3) > 0 {
		peers = leaders
	}
	f.targets = []*localcluster.Process{target, pickRandom(f.random, peers)}
	f.random.Shuffle(len(f.targets), func(i, j int) { f.targets[i], f.targets[j] = f.targets[j], f.targets[i] })
	return localcluster.ListPeerAddresses(f.targets[0]), localcluster.ListPeerAddresses(f.targets[1])
}

func (f *fault) failLink(ctx context.Context) error {
	return f.holdLinkFailure(ctx, f.network.Partition(f.pickLink()))
}

func (f *fault) failLinkOneWay(ctx context.Context) error {
	f.addNote("from the first to the second")
	return f.holdLinkFailure(ctx, f.network.Block(f.pickLink()))
}

func (f *fault) holdLinkFailure(ctx context.Context, unblock func()) error {
	defer f.probeNodes(ctx, f.targets, readActions, randomActions)()
	defer unblock()
	f.hold(ctx)
	return nil
}
