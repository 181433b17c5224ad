package core

import (
	"bytes"
	"io"
	"log"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// These tests use etcd/raft without a Node. If one fails after an upgrade, the code that its comment
// names is wrong or no longer needed.

// libraryMember has a log that caches nothing, so all stored entries are placeholders.
type libraryMember struct {
	*raft.RawNode
	*raftlog.Log
	appliedData [][]byte
	readStates  []raft.ReadState
}

func (m *libraryMember) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	first := makeFirstMembership([]string{"a", "b", "c"})
	return &raftpb.HardState{Term: new(genesis.Term), Commit: new(genesis.Index)}, first.makeConfState(), nil
}

func (m *libraryMember) Snapshot() (*raftpb.Snapshot, error) {
	base, _ := m.GetBounds()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

type libraryGroup struct {
	t *testing.T
	// members is indexed by member ID. Member 1 is the leader.
	members [4]*libraryMember
}

func startLibraryGroup(t *testing.T) (*libraryGroup, *libraryMember) {
	t.Parallel()
	g := &libraryGroup{t: t}
	for id := uint64(1); id <= 3; id++ {
		stored, err := raftlog.Open(raftlog.Options{Directory: t.TempDir(), FS: vfs.NewMem(), Logger: slog.Default(), CacheBytes: 1, MaxSegmentBytes: 32 << 20})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, stored.Close()) })
		require.NoError(t, stored.Reset(genesis, raftlog.State{}, []byte("metadata")))
		m := &libraryMember{Log: stored}
		m.RawNode, err = raft.NewRawNode(makeRaftConfig(id, genesis.Index, m, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}))
		require.NoError(t, err)
		g.members[id] = m
	}
	require.NoError(t, g.members[1].Campaign())
	g.exchangeMessages(0)
	require.Equal(t, raft.StateLeader, g.members[1].BasicStatus().RaftState)
	return g, g.members[1]
}

// takeMessages does the storage work of m, and returns its messages to peers.
func (g *libraryGroup) takeMessages(m *libraryMember) (sent []*raftpb.Message) {
	for m.HasReady() {
		ready := m.Ready()
		m.readStates = append(m.readStates, ready.ReadStates...)
		for pending := ready.Messages; len(pending) > 0; pending = pending[1:] {
			message := pending[0]
			switch message.GetTo() {
			case raft.LocalAppendThread:
				require.NoError(g.t, m.Append(raftlog.State{}, message.GetEntries()))
				m.EvictCache(1 << 60)
			case raft.LocalApplyThread:
				for _, entry := range g.loadEntries(m, message) {
					m.appliedData = append(m.appliedData, entry.GetData())
				}
			case m.BasicStatus().ID:
				require.NoError(g.t, m.Step(message))
			default:
				sent = append(sent, message)
			}
			pending = slices.Concat(pending, message.GetResponses())
		}
	}
	return sent
}

func (g *libraryGroup) loadEntries(m *libraryMember, message *raftpb.Message) []*raftpb.Entry {
	entries, err := m.Load(message.GetEntries())
	require.NoError(g.t, err)
	return entries
}

// exchangeMessages delivers messages until none is left, except those to excludedID. It returns them all.
func (g *libraryGroup) exchangeMessages(excludedID uint64) (sent []*raftpb.Message) {
	for count := -1; count != len(sent); {
		count = len(sent)
		for _, m := range g.members[1:] {
			for _, message := range g.takeMessages(m) {
				sent = append(sent, message)
				if message.GetTo() != excludedID {
					message.Entries = g.loadEntries(m, message)
					require.NoError(g.t, g.members[message.GetTo()].Step(message))
				}
			}
		}
	}
	return sent
}

func selectMessages(messages []*raftpb.Message, messageType raftpb.MessageType, recipientID uint64) []*raftpb.Message {
	return slices.DeleteFunc(slices.Clone(messages), func(m *raftpb.Message) bool { return m.GetType() != messageType || m.GetTo() != recipientID })
}

func makeResponse(messageType raftpb.MessageType, leader *libraryMember, senderID uint64) *raftpb.Message {
	return &raftpb.Message{Type: &messageType, From: &senderID, To: new(uint64(1)), Term: new(leader.BasicStatus().GetTerm())}
}

// raftlog.Log.Entries: a read of a placeholder would crash this test.
func TestLibraryReadsOnlyTheLengthOfStoredEntries(t *testing.T) {
	g, leader := startLibraryGroup(t)
	for i := range 20 {
		require.NoError(t, leader.Propose(bytes.Repeat([]byte{byte(i)}, MaxAppendBytes/8)))
		g.exchangeMessages(3)
	}
	require.NoError(t, leader.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}))
	g.exchangeMessages(3)
	leader.ReportUnreachable(3)
	leader.Tick()
	g.exchangeMessages(2)
	require.Equal(t, leader.appliedData, g.members[3].appliedData)

	// A campaign scans the unapplied entries for membership changes.
	restarted := g.members[3]
	_, last := restarted.GetBounds()
	stored, err := restarted.Entries(genesis.Index+1, last.Index+1, 1<<30)
	require.NoError(t, err)
	require.True(t, raftlog.NeedsLoad(stored))
	restarted.RawNode, err = raft.NewRawNode(makeRaftConfig(3, genesis.Index, restarted, &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}))
	require.NoError(t, err)
	leader.Tick()
	require.NoError(t, restarted.Step(selectMessages(g.takeMessages(leader), raftpb.MsgHeartbeat, 3)[0]))
	require.NoError(t, restarted.Campaign())
	require.Equal(t, raft.StateFollower, restarted.BasicStatus().RaftState)
}

// Node.Propose and advanceLastPosition.
func TestLibraryAppendsACopyOfEachProposalAtTheNextIndex(t *testing.T) {
	g, leader := startLibraryGroup(t)
	_, last := leader.GetBounds()
	data := []byte("first")
	require.NoError(t, leader.Propose(data))
	copy(data, "later")
	g.exchangeMessages(0)
	require.Equal(t, []byte("first"), leader.appliedData[len(leader.appliedData)-1])
	_, next := leader.GetBounds()
	require.Equal(t, raftlog.Position{Term: last.Term, Index: last.Index + 1}, next)
}

// Link.admitAppend.
func TestLibraryAnnouncesCommitsAndRepeatsProbes(t *testing.T) {
	g, leader := startLibraryGroup(t)
	require.NoError(t, leader.Propose([]byte("data")))
	appends := selectMessages(g.exchangeMessages(3), raftpb.MsgApp, 2)
	require.Len(t, appends, 2)
	require.Empty(t, appends[1].GetEntries())

	leader.ReportUnreachable(3)
	for range 2 {
		require.NoError(t, leader.Step(makeResponse(raftpb.MsgHeartbeatResp, leader, 3)))
		require.Len(t, selectMessages(g.takeMessages(leader), raftpb.MsgApp, 3)[0].GetEntries(), 1)
	}
}

// The filter of MsgAppResp in receiveMessage, and raftStorage.Snapshot, which has no ConfState.
func TestLibraryTakesAnAnswerToAnEarlierTermForAnEmptyLog(t *testing.T) {
	g, leader := startLibraryGroup(t)
	require.NoError(t, g.members[2].Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(1)), To: new(uint64(2)), Term: new(genesis.Term)}))
	answer := g.takeMessages(g.members[2])[0]
	require.Equal(t, raftpb.MsgAppResp, answer.GetType())
	require.Zero(t, answer.GetIndex())
	require.False(t, answer.GetReject())

	leader.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(4))})
	require.NoError(t, leader.Step(makeResponse(raftpb.MsgAppResp, leader, 4)))
	require.NoError(t, leader.Step(makeResponse(raftpb.MsgHeartbeatResp, leader, 4)))
	require.Len(t, selectMessages(g.takeMessages(leader), raftpb.MsgSnap, 4), 1)
}

// IsSuperseded, finishReadRound, and the length of a heartbeat's context in package replica.
func TestLibraryConfirmsAllEarlierReadRoundsInOrder(t *testing.T) {
	g, leader := startLibraryGroup(t)
	leader.ReadIndex([]byte("first"))
	leader.ReadIndex([]byte("second"))
	heartbeats := selectMessages(g.takeMessages(leader), raftpb.MsgHeartbeat, 2)
	require.Len(t, heartbeats[1].GetContext(), 8)
	require.True(t, IsSuperseded(heartbeats[0], heartbeats[1]))

	// A response without a context, such as the one that tickFollower sends unasked, confirms nothing.
	require.NoError(t, leader.Step(makeResponse(raftpb.MsgHeartbeatResp, leader, 2)))
	g.takeMessages(leader)
	require.Empty(t, leader.readStates)

	require.NoError(t, g.members[2].Step(heartbeats[1]))
	g.exchangeMessages(3)
	require.Len(t, leader.readStates, 2)
	require.Equal(t, "first", string(leader.readStates[0].RequestCtx))
}

// attachCondition and the cause of a transfer use these fields on the wire.
func TestLibraryLeavesFieldsUnused(t *testing.T) {
	g, leader := startLibraryGroup(t)
	leader.Tick()
	response := selectMessages(g.exchangeMessages(0), raftpb.MsgHeartbeatResp, 1)[0]
	require.Zero(t, detachCondition(response))
	leader.TransferLeader(2)
	require.Empty(t, selectMessages(g.takeMessages(leader), raftpb.MsgTimeoutNow, 2)[0].GetContext())
}

// suspectLeader: only leaders tick the library.
func TestLibraryFollowerIgnoresPreVotesUntilItForgetsTheLeader(t *testing.T) {
	g, _ := startLibraryGroup(t)
	require.NoError(t, g.members[2].Campaign())
	require.Empty(t, selectMessages(g.exchangeMessages(1), raftpb.MsgPreVoteResp, 2))
	require.NoError(t, g.members[3].ForgetLeader())
	require.NoError(t, g.members[2].Campaign())
	g.exchangeMessages(1)
	require.Equal(t, raft.StateLeader, g.members[2].BasicStatus().RaftState)
}

// Node.deferVote.
func TestLibraryElectsACandidateWhoseTermIsNotDurable(t *testing.T) {
	g, leader := startLibraryGroup(t)
	leader.TransferLeader(2)
	candidate := g.members[2]
	require.NoError(t, candidate.Step(selectMessages(g.takeMessages(leader), raftpb.MsgTimeoutNow, 2)[0]))
	requests := candidate.Ready().Messages
	for _, id := range []uint64{1, 3} {
		require.NoError(t, g.members[id].Step(selectMessages(requests, raftpb.MsgVote, id)[0]))
		require.NoError(t, candidate.Step(selectMessages(g.takeMessages(g.members[id]), raftpb.MsgVoteResp, 2)[0]))
	}
	require.Equal(t, raft.StateLeader, candidate.BasicStatus().RaftState)
}

// tickTransfer.
func TestLibraryAbortsATransferThatNamesTheLeader(t *testing.T) {
	g, leader := startLibraryGroup(t)
	for range 2 {
		leader.TransferLeader(2)
		require.Len(t, selectMessages(g.takeMessages(leader), raftpb.MsgTimeoutNow, 2), 1)
		require.ErrorIs(t, leader.Propose(nil), raft.ErrProposalDropped)
		leader.TransferLeader(1)
	}
	require.NoError(t, leader.Propose(nil))
}

// Node.stepDown.
func TestLibraryStepsDownWithinTwoQuorumChecks(t *testing.T) {
	_, leader := startLibraryGroup(t)
	tickCount := 0
	for ; leader.BasicStatus().RaftState == raft.StateLeader && tickCount <= 2*quorumCheckTicks; tickCount++ {
		leader.Tick()
	}
	require.Equal(t, 2*quorumCheckTicks, tickCount)
}
