package controllerclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// releaseTimeout bounds one request for a release, after which the agent reads the map again.
	releaseTimeout    = 2 * time.Second
	releaseRetryDelay = 200 * time.Millisecond
	// retirementSampleSize bounds the nodes that one request for a release asks besides the peers.
	retirementSampleSize = 16
	// importCheckInterval is the period at which a leader looks for abandoned imports.
	importCheckInterval = 2 * time.Second
)

// requestRelease obtains the proof that the open replica may be deleted. The map is no such proof,
// because the controller may have been restored to a state that predates the replica.
func (a *agent) requestRelease(ctx context.Context) (_ api.Release, groupID uint64, _ error) {
	assignment := a.identity.Assignment
	record, isInMap := a.config.View.GetShard(assignment.Shard)
	self := a.config.Endpoint.GetAddress()
	peers := slices.Concat([]string{record.Leader}, record.ListPeers(), assignment.Peers)
	request := api.ReleaseRequest{Shard: assignment.Shard, Node: self, IsShardRemoved: !isInMap}
	isEmpty := false
	var logErr error
	a.useShard(func(shard *openShard) {
		status := shard.GetReplica().GetStatus()
		// A removed shard that has never had a leader has none to confirm the release either.
		lastIndex := max(status.LastIndex, status.AppliedIndex)
		isEmpty = lastIndex == 0 || !isInMap && lastIndex == replica.GenesisIndex
		request.GroupID, logErr = shard.GetReplica().FindGroupID()
		for _, member := range status.Members {
			peers = append(peers, member.Address)
		}
	})
	if isEmpty || logErr != nil {
		return api.Release{}, 0, logErr
	}
	release, err := a.askPeersForRelease(ctx, peers, request)
	if err != nil && request.IsShardRemoved && request.GroupID != 0 && a.findGroupRetirement(ctx, request.GroupID) {
		release, err = api.Release{IsShardRetired: true}, nil
	}
	return release, request.GroupID, err
}

func (a *agent) askPeersForRelease(ctx context.Context, peers []string, request api.ReleaseRequest) (api.Release, error) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	// All peers are asked at once, because any number of them may be silent.
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(address string) bool { return address == "" })
	type answer struct {
		release api.Release
		err     error
	}
	answers := make(chan answer, len(peers))
	for _, address := range peers {
		go func() {
			release, err := api.ConfirmRelease.Call(ctx, a.config.Endpoint, address, request)
			answers <- answer{release, err}
		}()
	}
	for range peers {
		if received := <-answers; received.err == nil || transport.HasCode(received.err, api.CodeRefused) {
			return received.release, received.err
		}
	}
	return api.Release{}, fmt.Errorf("no leader of shard %d answered among %v", request.Shard, peers)
}

// findGroupRetirement asks a random sample of the running nodes, because all peers that the replica knows may have been
// replaced before the retirement.
func (a *agent) findGroupRetirement(ctx context.Context, groupID uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(a.config.View.Export().Nodes, func(node api.NodeRecord) bool { return node.IsDown })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	answers := concurrent.Map(nodes[:min(len(nodes), retirementSampleSize)], retirementSampleSize, func(node api.NodeRecord) bool {
		isRetired, err := api.IsGroupRetired.Call(ctx, a.config.Endpoint, node.PeerAddress, groupID)
		return err == nil && isRetired
	})
	return slices.Contains(answers, true)
}

func (a *agent) isGroupRetired(_ context.Context, groupID uint64) (bool, error) {
	return slices.Contains(*a.retiredGroupIDs.Load(), groupID), nil
}

func (a *agent) publishRetirements() {
	a.retiredShards.Store(new(a.identity.RetiredShards))
	a.retiredGroupIDs.Store(new(a.identity.RetiredGroupIDs))
}

func (a *agent) confirmRelease(ctx context.Context, request api.ReleaseRequest) (release api.Release, err error) {
	if request.IsShardRemoved && slices.Contains(a.listRetiredShards(), request.Shard) {
		return api.Release{IsShardRetired: true}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	err = a.useLeader(func(shard *openShard) error {
		if shard.assignment.Shard != request.Shard {
			return transport.NewNotLeaderError("")
		}
		if err := shard.ConfirmLeadership(ctx); err != nil {
			return err
		}
		status := shard.GetReplica().GetStatus()
		if request.GroupID != 0 && request.GroupID != status.GroupID {
			return transport.Errorf(api.CodeRefused, "the replica on node %s belongs to another Raft group with the shard ID %d", request.Node, request.Shard)
		}
		isCaller := func(member replica.MemberStatus) bool { return member.Address == request.Node }
		if !slices.ContainsFunc(status.Members, isCaller) {
			return shard.GetReplica().WaitUntilMembershipApplied(ctx)
		}
		if !request.IsShardRemoved {
			return transport.Errorf(api.CodeRefused, "node %s is a member of the Raft group of shard %d", request.Node, request.Shard)
		}
		release.IsShardRetired = true
		return shard.GetOwnership().RetireShard(ctx)
	})
	return release, err
}

// listRetiredShards returns the retired shards of which this node holds or has held a replica.
func (a *agent) listRetiredShards() (ids []api.ShardID) {
	a.useShard(func(shard *openShard) {
		if shard.GetOwnership().IsRetired() {
			ids = append(ids, shard.assignment.Shard)
		}
	})
	return append(ids, *a.retiredShards.Load()...)
}

// discardAbandonedImports rolls back the imports whose Discard was lost with a removed shard or in a forced recovery.
func (a *agent) discardAbandonedImports(ctx context.Context) error {
	for clock.Sleep(ctx, clock.AlignPeriod(importCheckInterval)) == nil {
		var imports []api.MigrationSpec
		a.useShard(func(shard *openShard) {
			if shard.IsLeader() {
				imports = shard.GetOwnership().ListImports()
				// Neither a lost handoff nor a suspension changes the map.
				if len(shard.GetOwnership().ListLostHandoffs()) > 0 || shard.GetOwnership().NeedsRepair(nil) {
					concurrent.Signal(a.repairDue)
				}
			}
		})
		for _, spec := range imports {
			if err := a.discardIfAbandoned(ctx, spec); err != nil && ctx.Err() == nil {
				a.config.Logger.Warn("cannot check whether an import is abandoned", "migration", spec.ID, "error", err)
			}
		}
	}
	return nil
}

func (a *agent) discardIfAbandoned(ctx context.Context, spec api.MigrationSpec) error {
	_, hasSource := a.config.View.GetShard(spec.Source)
	_, hasDestination := a.config.View.GetShard(spec.Destination)
	if hasSource && hasDestination {
		return a.repeatLostDiscard(ctx, spec)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if isAbandoned, err := api.IsImportAbandoned.CallLeader(ctx, a.controllers, spec); err != nil || !isAbandoned {
		return err
	}
	return a.discardImport(ctx, spec)
}

// repeatLostDiscard rolls back an import that its source will never end, after a forced recovery of either shard.
func (a *agent) repeatLostDiscard(ctx context.Context, spec api.MigrationSpec) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	report, err := a.fetchOwnershipReport(ctx, spec.Source)
	if isRecovered := a.getReplicaStatus().IsRecovered || err == nil && report.IsRecovered; !isRecovered {
		return nil
	} else if err != nil || !protocol.IsImportOrphaned(&spec, report) {
		return err
	}
	return a.useLeader(func(shard *openShard) error { return shard.GetOwnership().DiscardOrphanedImport(ctx, spec) })
}

func (a *agent) discardImport(ctx context.Context, spec api.MigrationSpec) error {
	return a.useLeader(func(shard *openShard) error {
		if shard.assignment.Shard != spec.Destination {
			return nil
		}
		return shard.GetOwnership().DiscardImport(ctx, spec)
	})
}
