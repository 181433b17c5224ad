package chaos

import (
	"context"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
)

// pickLink makes two processes the victims and returns their peer addresses. The second is
// usually another group's leader, because migrations and heartbeats use the links between leaders.
func (f *fault) pickLink() (first, second []string) {
	victim := pickRandom(f.random, f.victims)
	peers := excludeProcesses(f.cluster.Processes, victim)
	var leaders []*localcluster.Process
	for _, group := range f.raftGroups {
		if leader := group.findLeader(f.status.Load()); leader != victim && group.migrationCount.Load() > 0 {
			leaders = append(leaders, leader)
		}
	}
	if len(leaders) > 0 && f.random.IntN(3) > 0 {
		peers = leaders
	}
	f.victims = []*localcluster.Process{victim, pickRandom(f.random, peers)}
	f.random.Shuffle(len(f.victims), func(i, j int) { f.victims[i], f.victims[j] = f.victims[j], f.victims[i] })
	return localcluster.ListPeerAddresses(f.victims[0]), localcluster.ListPeerAddresses(f.victims[1])
}

func (f *fault) failLink(ctx context.Context) error {
	return f.holdLinkFailure(ctx, f.network.Partition(f.pickLink()))
}

func (f *fault) failLinkOneWay(ctx context.Context) error {
	f.addNote("from the first to the second")
	return f.holdLinkFailure(ctx, f.network.Block(f.pickLink()))
}

func (f *fault) holdLinkFailure(ctx context.Context, unblock func()) error {
	defer f.probeNodes(ctx, f.victims, readActions, randomActions)()
	defer unblock()
	f.hold(ctx)
	return nil
}
