package replica

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// The replicas that a forced recovery left out may still form a quorum of their own generation. That
// generation always lacks a member, the survivor, so a complete group need not check for a newer one.
const (
	generationCheckInterval = 500 * time.Millisecond
	// The leader of a recovered group repeats its record, for registries that were down or are new.
	republishTicks = 50
	// A replica that wins an election after outOfContactTicks without a leader checks before it serves.
	outOfContactTicks = 20
)

type fencingState struct {
	checkSignal signal
	// firstCheckDone is closed when a restarted replica may take part in Raft.
	firstCheckDone chan struct{}
	// isRestarted is true until a replica with a stored member ID has seen a leader.
	isRestarted      bool
	unpublishedTicks int
}

func newFencingState(isRestarted bool) fencingState {
	state := fencingState{checkSignal: newSignal(), firstCheckDone: make(chan struct{}), isRestarted: isRestarted}
	if !isRestarted {
		close(state.firstCheckDone)
	}
	return state
}

func (s *fencingState) isFirstCheckDone() bool {
	select {
	case <-s.firstCheckDone:
		return true
	default:
		return false
	}
}

func (r *Replica) runFencing() {
	if !r.fencing.isFirstCheckDone() {
		r.checkGeneration(r.lifetime)
		close(r.fencing.firstCheckDone)
	}
	for r.awaitSignal(r.fencing.checkSignal) {
		r.checkGeneration(r.lifetime)
		_ = clock.Sleep(r.lifetime, generationCheckInterval) // awaitSignal reports the end of the lifetime.
	}
}

// tickFencing requests a check while the group is incomplete. The mutex must be held.
func (r *Replica) tickFencing() {
	if r.isLeader() && r.metadata.Membership.Generation > 0 {
		r.fencing.unpublishedTicks++
	}
	isIncomplete := r.election.leaderlessTicks >= probeAfterTicks
	if r.isLeader() {
		isIncomplete = !r.metadata.Membership.hasAllVoters()
		for id := range r.network.links {
			isIncomplete = isIncomplete || !r.isMemberActive(id)
		}
	}
	if isIncomplete || r.fencing.unpublishedTicks >= republishTicks {
		r.fencing.unpublishedTicks = 0
		r.fencing.checkSignal.notify()
	}
}

// checkGenerationBeforeLeaderTerm defers the leader term of a new leader that may have missed a forced
// recovery. Its earlier checks may precede the end of a partition. The mutex must be held.
func (r *Replica) checkGenerationBeforeLeaderTerm() {
	if !r.fencing.isRestarted && r.election.leaderlessTicks < outOfContactTicks {
		return
	}
	ctx := r.leadership.ctx
	r.leadership.isCheckingGeneration = true
	r.goroutines.Go(func() {
		r.checkGeneration(ctx)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if ctx.Err() == nil {
			r.leadership.isCheckingGeneration = false
			r.applySignal.notify()
		}
	})
}

// noteLeader follows a change of the leader. The mutex must be held.
func (r *Replica) noteLeader() {
	if r.softState.Lead != raft.None {
		r.fencing.isRestarted = false
	}
}

// checkGeneration fences the replica if a peer or a registry knows a newer generation.
func (r *Replica) checkGeneration(ctx context.Context) {
	own, _ := r.makeReport(0) // An error leaves only PendingVoters incomplete.
	var queries sync.WaitGroup
	queries.Go(func() {
		for _, peer := range r.probePeers(ctx, own, nil, false) {
			r.fenceIfSuperseded(ctx, peer.getNewestGeneration())
		}
	})
	for _, record := range r.exchangeWithRegistries(ctx, own) {
		r.fenceIfSuperseded(ctx, record)
	}
	queries.Wait()
}

// getNewestGeneration returns the newest generation that the reporting replica knows, without Group.
func (p *report) getNewestGeneration() generationRecord {
	if p.SupersededBy != 0 {
		return generationRecord{Generation: p.SupersededBy, RecoveredGroupID: p.Membership.GroupID}
	}
	return generationRecord{Generation: p.Membership.Generation, RecoveredGroupID: p.Membership.RecoveredGroupID}
}

// exchangeWithRegistries publishes the generation in own. A registry that does not answer within
// probeTimeout yields a zero record.
func (r *Replica) exchangeWithRegistries(ctx context.Context, own report) []generationRecord {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	published := own.getNewestGeneration()
	published.Group = r.config.Group
	records := make([]generationRecord, len(r.config.Registries))
	var calls sync.WaitGroup
	for i, address := range r.config.Registries {
		calls.Go(func() { records[i], _ = exchangeGeneration.Call(ctx, r.config.Endpoint, address, published) })
	}
	calls.Wait()
	return records
}

// fenceIfSuperseded leaves Raft durably. The replica keeps its data until it joins the new generation.
func (r *Replica) fenceIfSuperseded(ctx context.Context, newest generationRecord) {
	isSuperseded := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return r.metadata.MemberID != 0 && newest.Generation > r.metadata.SupersededBy && newest.supersedes(r.metadata.Membership)
	}
	if !isSuperseded() {
		return
	}
	// The only error is the end of ctx, after which the next check repeats this one.
	_ = r.runOnApplier(ctx, func() error {
		if !isSuperseded() {
			return nil
		}
		r.stopNode()
		r.logger.Warn("a forced recovery has superseded this replica; it will discard its state and rejoin", "generation", newest.Generation)
		updated := r.metadata
		updated.SupersededBy = newest.Generation
		if err := r.saveMetadata(updated); err != nil {
			r.stopFatally(err)
		}
		r.recoverySignal.notify()
		return nil
	})
}
