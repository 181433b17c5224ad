package controllerclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/controller/addresslist"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// membershipStepTimeout makes a long rebuild check at intervals that its target is still current.
	membershipStepTimeout = 2 * time.Second
	// maxCandidateLag is the number of entries that a new leader may lack. Writes wait while it
	// catches up.
	maxCandidateLag = 256
	// urgentWarmingTimeout suffices for a follower that the background rounds have kept warm.
	urgentWarmingTimeout = 100 * time.Millisecond
)

// reconcileMembers makes a leader change its Raft membership to the replicas in the map. It idles
// unless the map shows a replacement in progress, lacksListedMembers or hasRevertedAddresses.
func (a *agent) reconcileMembers(ctx context.Context) error {
	// confirmedTerm is the last Raft term in which this leader has asked the controllers for their map version.
	var confirmedTerm uint64
	for ctx.Err() == nil {
		// The record must be read after the version.
		isMapCurrent, changed := a.isMapCurrent(), a.config.View.GetMemberChangeSignal()
		_, record, _ := a.config.View.GetAssignment()
		status := a.getReplicaStatus()
		if record == nil || len(record.Retiring) == 0 && !lacksListedMembers(status, *record) && !hasRevertedAddresses(status, *record) {
			a.deferralCheck.Store(nil)
			select {
			case <-ctx.Done():
			case <-changed:
			}
			continue
		}
		switch {
		case status.Role != replica.RoleLeader || !isMapCurrent:
		case status.Term == confirmedTerm || addresslist.AreEqual(status.Addresses, record.Replicas):
			a.useShard(func(shard *openShard) { a.changeMembers(ctx, shard, *record, status.Term) })
		case a.fetchMapVersion(ctx) == nil:
			// An earlier leader may have acted on a later map than this node had.
			confirmedTerm = status.Term
			continue
		}
		sleepWithJitter(ctx, api.HeartbeatInterval/4)
	}
	return nil
}

// fetchMapVersion raises newestVersion to cover every change that the controllers committed before the call. A heartbeat's
// reply does not, because a deposed leader may send it.
func (a *agent) fetchMapVersion(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := api.GetClusterStatus.CallLeader(ctx, a.controllers, api.Empty{})
	a.raiseNewestVersion(status.MapVersion)
	return err
}

// hasRevertedAddresses reports whether the voters are those of record, and the group works toward other addresses.
// A leader of release 0.5.0 or earlier could commit those from an old map.
func hasRevertedAddresses(status replica.Status, record api.ShardRecord) bool {
	return status.Role == replica.RoleLeader && !addresslist.AreEqual(status.Addresses, record.Replicas) &&
		addresslist.AreEqual(slices.Concat(status.ListVoterSets()...), record.Replicas)
}

// lacksListedMembers reports whether the leader of a forced recovery, whose log may lack replacements, awaits a replica in record.
func lacksListedMembers(status replica.Status, record api.ShardRecord) bool {
	return status.IsRecovered && status.Role == replica.RoleLeader && len(status.Members) < len(record.Replicas)
}

func (a *agent) changeMembers(ctx context.Context, shard *openShard, record api.ShardRecord, term uint64) {
	if _, currentTerm := shard.GetReplica().GetLeader(); shard.assignment.Shard != record.ID || !shard.IsLeader() || currentTerm != term {
		a.deferralCheck.Store(nil)
		return
	}
	addresses, deferral := slices.Clone(record.Replicas), a.findDeferral(ctx, shard, record)
	if deferral != nil {
		addresses[slices.Index(addresses, deferral.Spare)] = deferral.LogHolder
	} else {
		addresses = listNextAddresses(shard.GetReplica().GetStatus(), record, a.getNodeRecord)
	}
	if previous := a.deferralCheck.Swap(&deferralCheck{term, deferral}); previous.getDeferral() == nil && deferral != nil {
		a.config.Logger.Info("a replacement waits for the archive", "replica", deferral.LogHolder, "spare", deferral.Spare)
	}
	ctx, cancel := context.WithTimeout(ctx, membershipStepTimeout)
	defer cancel()
	if err := shard.GetReplica().SetMembers(ctx, addresses); err == nil && slices.Equal(addresses, record.Replicas) {
		a.requestReport()
	} else if err != nil && ctx.Err() == nil {
		a.config.Logger.Info("membership change interrupted", "replicas", addresses, "error", err)
	}
}

func (a *agent) getNodeRecord(address string) api.NodeRecord {
	node, _ := a.config.View.GetNode(address)
	return node.NodeRecord
}

// deferralCheck is the result of findDeferral on the leader of term. Its methods accept nil.
type deferralCheck struct {
	term     uint64
	deferral *api.DeferredReplacement
}

func (c *deferralCheck) getDeferral() *api.DeferredReplacement {
	if c == nil {
		return nil
	}
	return c.deferral
}

func (c *deferralCheck) describeLogHolder(health *api.MemberHealth) {
	if health.IsLogHolderUnknown = c == nil || c.term != health.Term; !health.IsLogHolderUnknown && c.deferral != nil {
		health.LogHolder = c.deferral.LogHolder
	}
}

// findDeferral returns nil unless the archive needs the log of a retiring replica. That one then stays instead of a
// spare, so the group keeps three voters and later repairs proceed. Neither a replica that is down nor a started transfer waits.
func (a *agent) findDeferral(ctx context.Context, shard *openShard, record api.ShardRecord) *api.DeferredReplacement {
	listed := shard.GetReplica().GetStatus().Addresses
	spares := slices.DeleteFunc(slices.Clone(record.Replicas), func(address string) bool { return slices.Contains(listed, address) })
	if len(spares) == 0 {
		return nil
	}
	leaving := slices.DeleteFunc(slices.Clone(record.Retiring), func(address string) bool { return !slices.Contains(listed, address) })
	holders := shard.ListLastLogHolders(ctx, leaving)
	for _, holder := range holders {
		if node, _ := a.config.View.GetNode(holder); !node.IsDown {
			return &api.DeferredReplacement{LogHolder: holder, Spare: chooseDeferredSpare(record, holder, spares, a.getNodeRecord)}
		}
	}
	if len(holders) > 0 {
		a.config.Logger.Warn("replacing a dead replica whose log the archive may need", "replicas", holders)
	}
	return nil
}

func describeMembers(status replica.Status) *api.LeaderReport {
	report := api.LeaderReport{Successor: status.SuccessorAddress}
	for _, member := range status.Members {
		if !member.IsActive {
			report.InactiveMembers = append(report.InactiveMembers, member.Address)
		}
		if member.IsLogOnly {
			report.LogOnlyMembers = append(report.LogOnlyMembers, member.Address)
		}
		if !member.IsVoter {
			report.Learners = append(report.Learners, member.Address)
			continue
		}
		report.Voters = append(report.Voters, member.Address)
		if member.Address != status.Leader && member.IsActive && !member.IsLogOnly && !member.IsStopping &&
			member.MatchIndex+maxCandidateLag >= status.CommitIndex {
			report.Candidates = append(report.Candidates, member.Address)
		}
	}
	return &report
}

// useLeader runs use if this node leads its shard, and names the leader in a retryable error
// if it does not, or if use returns replica.ErrNotLeader.
func (a *agent) useLeader(use func(*openShard) error) error {
	err := transport.NewNotLeaderError("")
	a.useShard(func(shard *openShard) {
		if err = replica.ErrNotLeader; shard.IsLeader() {
			err = use(shard)
		}
		if errors.Is(err, replica.ErrNotLeader) {
			err = transport.NewNotLeaderError(shard.GetReplica().GetStatus().Leader)
		}
	})
	return err
}

func (a *agent) yieldLeadership(ctx context.Context, request api.TransferLeadershipRequest) (api.Empty, error) {
	return api.Empty{}, a.useLeader(func(shard *openShard) error {
		if shard.assignment.Shard != request.Shard {
			return transport.NewNotLeaderError("")
		}
		if request.Node == a.config.Endpoint.GetAddress() || request.Term != 0 && shard.GetReplica().GetStatus().Term > request.Term {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		warmingTimeout := callTimeout
		if request.IsUrgent {
			warmingTimeout = urgentWarmingTimeout
		}
		warmingContext, cancelWarming := context.WithTimeout(ctx, warmingTimeout)
		defer cancelWarming()
		shard.PrepareFollowers(warmingContext, request.Node)
		return shard.GetReplica().TransferLeadership(ctx, request.Node)
	})
}

func (a *agent) designateSuccessor(_ context.Context, request api.SuccessorRequest) (api.Empty, error) {
	return api.Empty{}, a.useLeader(func(shard *openShard) error {
		if shard.assignment.Shard != request.Shard {
			return transport.NewNotLeaderError("")
		}
		if shard.GetReplica().SetSuccessor(request.Node); shard.GetReplica().GetStatus().SuccessorAddress == request.Node {
			a.requestReport()
		}
		return nil
	})
}
