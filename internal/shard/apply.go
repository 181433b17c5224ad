package shard

import (
	"fmt"
	"io"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/shard/rebuild"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// stateMachine implements replica.StateMachine without adding its methods to Shard.
type stateMachine struct{ *Shard }

func (m stateMachine) GetAppliedIndex() uint64 { return m.store.GetAppliedIndex() }

func (m stateMachine) Apply(index uint64, entry []byte) (result any) {
	kind, payload, err := decodeEntry(entry)
	if err != nil {
		panic(fmt.Errorf("apply index %d: %w", index, err))
	}
	m.endPreviousLeader()
	timestamp := DecodeTimestamp(entry)
	if timestamp != 0 {
		m.setClosedPosition(LogPosition{index, timestamp})
	}
	switch kind {
	case kindNone:
		result = LogPosition{index, timestamp}
	case kindEffects:
		result = m.applyEffects(index, payload)
	case kindOwnership:
		result = m.ownership.ApplyOwnershipEntry(index, timestamp, payload)
	}
	if timestamp != 0 {
		m.storeTimestamp(timestamp)
	}
	m.store.FinishEntry(index)
	if kind == kindMarker {
		if m.config.OnMarker != nil && m.store.IsExact() {
			m.config.OnMarker(index, payload)
		}
		return index
	}
	return result
}

// mayApplyInline implements replica.Config.MayApplyInline.
func (s *Shard) mayApplyInline(entry []byte) bool {
	kind, _, err := decodeEntry(entry)
	return err == nil && kind == kindEffects && !s.store.IsApplyThrottled()
}

// endPreviousLeader precedes each change of the store, which may be a successor's.
func (m stateMachine) endPreviousLeader() {
	if leader := m.leader.Load(); leader != nil && leader.hasEnded() {
		leader.end()
	}
}

// applyEffects applies all of effects, or none if the shard does not own one of their slots. The
// leader's hold prevents that case; this check keeps it from ever becoming an acknowledged write.
func (m stateMachine) applyEffects(index uint64, effects effects.Effects) error {
	if err := m.checkOwnership(effects); err != nil {
		return fmt.Errorf("entry at index %d: %w", index, err)
	}
	m.store.Apply(effects)
	m.scriptUses.observeEffects(effects)
	m.closed.observeInexactIntervals(effects)
	m.ownership.ObserveEffects(index, effects)
	return nil
}

func (s *Shard) checkOwnership(effects effects.Effects) error {
	owned := &s.slots.Load().owned
	for group := range effects.IterateGroups() {
		if group.Slot < slot.Count && !owned.Contains(group.Slot) {
			return fmt.Errorf("it writes slot %d, which shard %d does not own", group.Slot, s.ID())
		}
	}
	return nil
}

func (m stateMachine) GetTruncationIndex() uint64 {
	return min(m.store.GetDurableIndex(), m.ownership.GetRetainedIndex())
}

func (m stateMachine) RequestCheckpoint() { m.store.RequestCheckpoint() }

func (m stateMachine) TakeSnapshot() (replica.Snapshot, error) {
	return rebuild.Snapshot{
		Snapshot: m.store.TakeSnapshot(slot.NewFullSet()), Endpoint: m.config.Endpoint, Regulator: m.config.Regulator,
		MeasureRetainedLog: m.GetReplica().MeasureRetainedLog,
	}, nil
}

func (m stateMachine) Restore(index uint64, reader io.Reader) error {
	m.endPreviousLeader()
	defer m.store.SuspendIsolatedReads()()
	if err := rebuild.Restore(m.store, m.config.Endpoint, index, reader); err != nil {
		return err
	}
	m.loadClosedPosition()
	return m.ownership.LoadOwnership()
}

func (m stateMachine) StartLeaderTerm(leaderTerm *replica.LeaderTerm) {
	if m.config.ConfirmClock != nil {
		m.config.ConfirmClock()
	}
	leader := newLeader(m.Shard, leaderTerm)
	var previousStopped <-chan struct{}
	if previous := m.leader.Load(); previous != nil {
		previousStopped = previous.isStopped
		previous.end()
	}
	leader.tokenCommits.recordTakeover(m.GetOwnedSlots(), m.readExpiryMillis())
	m.ownership.StartLeading(leader) // It may hold slots, so it precedes the first command.
	m.leader.Store(leader)
	go leader.run(previousStopped)
	m.stateChanged.broadcast()
}

func (m stateMachine) ObserveLeader(peerAddress string, term uint64) {
	if m.config.OnLeaderChange != nil {
		m.config.OnLeaderChange(peerAddress, term)
	}
	next := election{hasRemoteLeader: peerAddress != "" && peerAddress != m.config.Endpoint.GetAddress(), since: time.Now()}
	if m.config.OnIsolation != nil {
		fallbackAddresses := m.GetReplica().GetFallbackAddresses()
		m.config.OnIsolation(fallbackAddresses)
		next.isIsolated = len(fallbackAddresses) > 0
	}
	if last := m.election.Load(); last.hasRemoteLeader != next.hasRemoteLeader || last.isIsolated != next.isIsolated {
		m.election.Store(&next)
	}
	m.stateChanged.broadcast()
}
