package replica

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightMessages = 1024
	// maxInflightBytes also bounds what a heartbeat waits behind on a slow link.
	maxInflightBytes = 16 << 20
	maxApplyingBytes = 8 << 20
	// maxUncommittedBytes ends the leader term of a proposer that has no backpressure of its own.
	maxUncommittedBytes = 512 << 20
)

// raftStorage completes the log to a raft.Storage. Raft calls it under Replica.mutex.
type raftStorage struct {
	*raftlog.Log
	replica *Replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.state
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		s.replica.metadata.Membership.makeConfState(), nil
}

// Snapshot only tells Raft where the follower continues. The data is captured and sent by
// sendSnapshot, at this index or a later one.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	index := s.replica.appliedIndex
	term, err := s.Term(index)
	if err != nil || index < max(1, s.replica.metadata.Membership.Index) {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}, nil
}

// startProvenNode starts a replica whose log holds everything that its member ID has acknowledged.
func (r *Replica) startProvenNode() error {
	if err := r.log.StartDurabilityMarker(); err != nil {
		return err
	}
	return r.startNode(raftlog.Position{})
}

// startNode joins Raft with the stored state. It runs on the apply goroutine, or before that starts.
// For voteFloor, see recoveryState.
func (r *Replica) startNode(voteFloor raftlog.Position) error {
	appliedIndex := r.appliedIndex
	base, last := r.log.GetBounds()
	if appliedIndex == 0 && base == genesis {
		r.config.StateMachine.Apply(genesis.Index, nil)
		appliedIndex = genesis.Index
	}

	r.mutex.Lock()
	defer r.processAndUnlock()
	if err := context.Cause(r.lifetime); err != nil {
		return err
	}
	r.appliedIndex, r.applyingIndex, r.last, r.state = appliedIndex, appliedIndex, last, r.log.GetState()
	r.state.Commit = max(r.state.Commit, appliedIndex)
	r.appender.durableState = r.state
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        r.metadata.MemberID,
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r.log, r},
		Applied:                   appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{r.logger},
	})
	if err != nil {
		return err
	}
	r.node = node
	r.recovery.voteFloor, r.recovery.isStale, r.recovery.isDiverged, r.recovery.detail = voteFloor, false, false, ""
	r.updateLinks()
	r.scheduleFirstCampaign()
	r.publishLeader()
	return nil
}

// detachNode leaves Raft as a crash would. The mutex must be held.
func (r *Replica) detachNode() {
	r.node, r.softState = nil, raft.SoftState{}
	r.endLeadership()
	r.cancelCampaign()
	r.closeNetwork()
	r.appender.queue, r.applyQueue = nil, nil
	if abandoned := r.proposals; len(abandoned) > 0 {
		go abandonProposals(abandoned)
	}
	r.publishLeader()
}

// stopNode detaches the node and waits until nothing writes the log. It runs on the apply goroutine.
func (r *Replica) stopNode() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.detachNode()
	r.proposals = nil
	for r.appender.isWriting {
		r.appender.idle.Wait()
	}
	r.state = r.log.GetState()
	_, r.last = r.log.GetBounds()
}

// followUp is the work that remains after the messages to the peers have been written. Waking a
// thread takes as long as a write, and the peers are on the critical path.
type followUp struct {
	needsAppend, needsApply bool
	confirmed               []func(bool)
	commitNotice            func()
}

// runCallbacks requires that the caller holds no lock.
func (work followUp) runCallbacks() {
	runConfirmations(work.confirmed, true)
	if work.commitNotice != nil {
		work.commitNotice()
	}
}

// processAndUnlock dispatches the node's output, releases the mutex and then writes to the peers.
func (r *Replica) processAndUnlock() {
	work := r.processAndFlush()
	r.wakeWorkers(work)
	if len(work.confirmed) > 0 || work.commitNotice != nil {
		// The caller may hold a lock that a callback takes.
		go work.runCallbacks()
	}
}

func (r *Replica) wakeWorkers(work followUp) {
	if work.needsAppend {
		r.appendSignal.notify()
	}
	if work.needsApply {
		r.applySignal.notify()
	}
}

// processAndFlush is processAndUnlock, but leaves the follow-up to the caller.
func (r *Replica) processAndFlush() (work followUp) {
	for r.node != nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.trackState(&ready)
		for _, message := range ready.Messages {
			r.dispatchMessage(message)
		}
		for _, readState := range ready.ReadStates {
			work.confirmed = r.finishReadRound(readState.RequestCtx, work.confirmed)
		}
	}
	work.needsAppend = len(r.appender.queue) > 0 && !r.appender.isDraining
	if work.needsApply = r.hasNewCommits && !r.mayDeferApply(); work.needsApply {
		r.hasNewCommits, r.deferredApplyBytes = false, 0
		if len(r.applyQueue) > 0 {
			work.commitNotice = r.makeCommitNotice(r.applyQueue[0].GetEntries())
		}
	}
	var storage [4]*connection
	unflushed := append(storage[:0], r.network.unflushed...)
	r.network.unflushed = r.network.unflushed[:0]
	r.mutex.Unlock()
	for _, c := range unflushed {
		c.flush()
	}
	return work
}

func (r *Replica) trackState(ready *raft.Ready) {
	previousState, previousSoftState := r.state, r.softState
	if count := len(ready.Entries); count > 0 {
		r.last = raftlog.GetPosition(ready.Entries[count-1])
		if r.oversizedData != nil {
			ready.Entries[count-1].Data, r.oversizedData = r.oversizedData, nil
		}
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		r.state = raftlog.State{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
	}
	if ready.SoftState != nil {
		r.softState = *ready.SoftState
	}
	hasVotedOrNewTerm := r.state.Term != previousState.Term || r.state.Vote != previousState.Vote
	if r.softState == previousSoftState && !hasVotedOrNewTerm {
		return
	}
	if wasLeader := previousSoftState.RaftState == raft.StateLeader; wasLeader && !r.isLeader() {
		r.endLeadership()
	} else if !wasLeader && r.isLeader() {
		r.beginLeadership()
	}
	r.noteLeader()
	r.resumeTicking()
	r.updateElection(hasVotedOrNewTerm)
	r.publishLeader()
}

func (r *Replica) isLeader() bool { return r.softState.RaftState == raft.StateLeader }

func (r *Replica) dispatchMessage(message *raftpb.Message) {
	switch {
	case message.GetType() == raftpb.MsgStorageAppend:
		r.queueAppend(message)
	case message.GetType() == raftpb.MsgStorageApply:
		r.applyQueue = append(r.applyQueue, message)
		r.applyingIndex = message.Entries[len(message.Entries)-1].GetIndex()
		r.hasNewCommits = true
		r.deferredApplyBytes += countDataBytes(message.GetEntries())
	case message.GetType() == raftpb.MsgSnap:
		r.startSendingSnapshot(message.GetTo())
	case message.GetTo() == r.metadata.MemberID:
		_ = r.node.Step(message) // It fails only once this member has been removed.
	default:
		r.sendMessage(message)
	}
}

// receiveMessage steps a message from a peer, unless recovery or the election policy forbids it.
func (r *Replica) receiveMessage(message *raftpb.Message) {
	if r.recovery.isStale || !r.checkLogAgainstLeader(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(r.appender.queue) >= maxQueuedAppends {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if l := r.network.links[message.GetFrom()]; l != nil {
			l.condition = readFollowerCondition(message)
		}
	case raftpb.MsgAppResp:
		// This answers a message of an earlier term. Raft would take it for an empty log, and send a snapshot.
		if message.GetIndex() == 0 && !message.GetReject() && message.GetTerm() == r.state.Term {
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgTimeoutNow:
		if !r.admitElectionMessage(message) {
			return
		}
	}
	_ = r.node.Step(message) // It fails only for a sender that is not a member.
}

// raftLogger demotes the library's messages, which repeat with every election retry.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, values []any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (raftLogger) Debug(...any)                            {}
func (raftLogger) Debugf(string, ...any)                   {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%v", values) }
func (l raftLogger) Infof(format string, values ...any)    { l.logf(slog.LevelDebug, format, values) }
func (l raftLogger) Warning(values ...any)                 { l.Warningf("%v", values) }
func (l raftLogger) Warningf(format string, values ...any) { l.logf(slog.LevelInfo, format, values) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%v", values) }
func (l raftLogger) Errorf(format string, values ...any)   { l.logf(slog.LevelError, format, values) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                     { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)     { panic(fmt.Sprintf(format, values...)) }
