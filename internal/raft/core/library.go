package core

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// library_test.go checks each behavior of etcd/raft that this package relies on and its API does not state.

// Limits of replication.
const (
	MaxAppendBytes      = 1 << 20
	MaxInflightMessages = 1024
	// maxInflightBytes also bounds what a heartbeat waits behind on a slow link.
	maxInflightBytes = 16 << 20
	maxApplyingBytes = 8 << 20
	// maxUncommittedBytes ends the leader term of a proposer that has no backpressure of its own.
	maxUncommittedBytes = 512 << 20
)

func makeRaftConfig(memberID, appliedIndex uint64, storage raft.Storage, logger raft.Logger) *raft.Config {
	return &raft.Config{
		ID:                        memberID,
		ElectionTick:              quorumCheckTicks,
		HeartbeatTick:             1,
		Storage:                   storage,
		Applied:                   appliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             MaxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           MaxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    logger,
	}
}

// raftStorage completes the log to a raft.Storage.
type raftStorage struct {
	Log
	node *Node
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.node.state
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		s.node.metadata.Membership.makeConfState(), nil
}

// Snapshot only tells Raft where the follower continues. Host.SendSnapshot captures and sends the
// data, at this index or a later one. After a restart the membership may be ahead of that index, and
// the leader may need this follower to commit the entries in between.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	index := s.node.applier.appliedIndex
	term, err := s.Term(index)
	if err != nil || index == 0 || s.node.applier.isLogOnly {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}, nil
}

// startRaft joins Raft with the stored state. For voteFloor, see recoveryState.
func (n *Node) startRaft(voteFloor raftlog.Position) (err error) {
	n.state.Commit = max(n.state.Commit, n.applier.appliedIndex)
	n.appender.durableState = n.state
	n.raft, err = raft.NewRawNode(makeRaftConfig(n.metadata.MemberID, n.applier.appliedIndex, raftStorage{n.log, n}, raftLogger{n.host}))
	if err != nil {
		return err
	}
	n.recovery.voteFloor, n.recovery.isStale, n.recovery.isDiverged, n.recovery.detail = voteFloor, false, false, ""
	n.recovery.lacksAnswer, n.recovery.lackingTicks = false, 0
	n.recovery.hasStartedRaft, n.recovery.announcedCount = true, 0
	base, _ := n.log.GetBounds()
	n.retainedIndex = base.Index // A member that is down may need all of the log.
	n.updateLinks()
	n.scheduleFirstCampaign()
	n.publishView()
	return nil
}

// stopRaft leaves Raft as a crash would.
func (n *Node) stopRaft() {
	n.raft, n.softState = nil, raft.SoftState{}
	n.endLeadership()
	n.cancelCampaign()
	n.closeNetwork()
	n.appender.queue, n.appender.deferredVotes, n.applier.queue, n.election.fallbackAddresses = nil, nil, nil, nil
	n.abandonProposals()
	n.ageReads(readTimeoutTicks)
	n.publishView()
}

// raftLogger drops the library's informational messages, which repeat with every election retry.
type raftLogger struct{ host Host }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (l raftLogger) Warning(values ...any) { l.Warningf("%v", values) }
func (l raftLogger) Warningf(format string, values ...any) {
	l.host.Log(slog.LevelInfo, "raft: "+fmt.Sprintf(format, values...))
}
func (l raftLogger) Error(values ...any) { l.Errorf("%v", values) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.host.Log(slog.LevelError, "raft: "+fmt.Sprintf(format, values...))
}
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
