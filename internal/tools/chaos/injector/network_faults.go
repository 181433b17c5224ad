package injector

import (
	"context"
	"slices"

	"github.com/slotkv/slotkv/internal/operator/localcluster"
)

// partition cuts the targets off from all other processes, or from a random half of them.
func (f *fault) partition(ctx context.Context) error {
	targets, others := f.Cluster.SplitPeerAddresses(f.targets...)
	if f.random.IntN(3) == 0 {
		others = slices.DeleteFunc(others, func(string) bool { return f.random.IntN(2) == 0 })
		f.addNote("only from %s", others)
	}
	return f.holdBlock(ctx, f.Network.Partition(targets, others))
}

func (f *fault) partitionOneWay(ctx context.Context) error {
	senders, receivers := f.Cluster.SplitPeerAddresses(f.targets...)
	direction := "outbound"
	if f.random.IntN(2) == 0 {
		senders, receivers, direction = receivers, senders, "inbound"
	}
	f.addNote("%s", direction)
	return f.holdBlock(ctx, f.Network.Block(senders, receivers))
}

// pickLink makes two processes the targets and returns their peer addresses. The second is
// usually another group's leader, because migrations and heartbeats use the links between leaders.
func (f *fault) pickLink() (first, second []string) {
	target := PickRandom(f.random, f.targets)
	peers := localcluster.ExcludeProcesses(f.Cluster.Processes, append(f.Cluster.ListRouters(), target)...)
	var leaders []*localcluster.Process
	for _, group := range f.raftGroups {
		if leader := group.findLeader(f.GetStatus()); leader != target && group.migrationCount.Load() > 0 {
			leaders = append(leaders, leader)
		}
	}
	if len(leaders) > 0 && f.random.IntN(3) > 0 {
		peers = leaders
	}
	f.targets = []*localcluster.Process{target, PickRandom(f.random, peers)}
	f.random.Shuffle(len(f.targets), func(i, j int) { f.targets[i], f.targets[j] = f.targets[j], f.targets[i] })
	return localcluster.ListPeerAddresses(f.targets[0]), localcluster.ListPeerAddresses(f.targets[1])
}

func (f *fault) failLink(ctx context.Context) error {
	return f.holdBlock(ctx, f.Network.Partition(f.pickLink()))
}

func (f *fault) failLinkOneWay(ctx context.Context) error {
	f.addNote("from the first to the second")
	return f.holdBlock(ctx, f.Network.Block(f.pickLink()))
}

func (f *fault) holdBlock(ctx context.Context, unblock func()) error {
	defer f.ProbeNodes(ctx, f.targets, ProbeReads, ProbeAll)()
	defer f.ProbeNodes(ctx, f.listBystanders(), ProbeAll)()
	defer unblock()
	f.hold(ctx)
	return nil
}
