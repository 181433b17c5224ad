// Package core makes the decisions of one member of a Raft group: elections, the proof of a current
// disk, membership changes, leadership transfer and the outcomes of proposals.
//
// A Node has no I/O, clock, goroutine or lock. A step is one or more calls of its methods followed by
// FinishStep, and acts only through Host, Stream and Output. Package replica supplies those with sockets,
// files and timers, and the tests with a seeded simulation.
package core

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/raft/degradation"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

// ErrNotLeader rejects a request that only the leader can serve.
var ErrNotLeader = errors.New("the replica is not the leader")

// Log is the part of raftlog.Log that a step may use. No method waits for I/O.
type Log interface {
	Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
	GetBounds() (base, last raftlog.Position)
	GetState() raftlog.State
	Contains(position raftlog.Position) bool
}

// Timer names one of a Node's timers.
type Timer int

// Timers.
const (
	TimerTick Timer = iota
	TimerCampaign
	TimerOutcome
	TimerSample
	TimerHandover
	TimerCount
)

// Task names work that involves I/O and reports back in later steps.
type Task int

// Tasks.
const (
	// TaskApply is BeginApply, even if no entry is queued.
	TaskApply Task = iota
	// TaskRecovery repeats BeginRecovery for as long as NeedsRecovery.
	TaskRecovery
	// TaskGenerationCheck passes the generations of the peers and the registries to MakeFence.
	TaskGenerationCheck
	// TaskMaintenance truncates the log, measures the disk and calls FinishProof when it is due.
	TaskMaintenance
	TaskCount
)

// Host carries out the effects of a step. No method may block or call the Node.
type Host interface {
	// StartTimer calls HandleTimer after delay, and replaces a running timer of the same name.
	StartTimer(timer Timer, delay time.Duration)
	StopTimer(timer Timer)
	RequestTask(task Task)
	// RunCallback runs callback outside of any step.
	RunCallback(callback func())
	// StartDialer calls ConnectLink whenever it has connected to the peer of link.
	StartDialer(link *Link) Dialer

	// CancelRestore closes the stream of the snapshot that BeginRestore has accepted, if any. EndRestore still follows.
	CancelRestore()

	// BeginLeadership and EndLeadership bound the work that the next two methods start.
	BeginLeadership()
	EndLeadership()
	// SendSnapshot ends with ReportSnapshot.
	SendSnapshot(recipient Member)
	// CheckGeneration is TaskGenerationCheck, followed by FinishLeaderCheck.
	CheckGeneration()
	// BeginLeaderTerm and EndLeaderTerm bound the LeaderTerm that FinishApply returns.
	BeginLeaderTerm()
	EndLeaderTerm()

	PublishView(view View)
	// AnnounceChange says that a Poll method may have a new result.
	AnnounceChange()
	Log(level slog.Level, message string, attributes ...any)
}

// Config configures a Node. See replica.Config for the fields that both have.
type Config struct {
	// MinVersion is the cluster version that the group must commit before it serves.
	MinVersion       clusterversion.Version
	Group, Address   string
	Peers            []string
	MayBootstrap     bool
	AnnouncesCommits bool
	// Incarnation is not zero, and differs from that of every Node at Address that has started Raft. See StoredState.ChooseIncarnation.
	Incarnation uint64

	Log    Log
	Host   Host
	Random *rand.Rand
	// ReadClock returns Unix milliseconds, which pass through to a ReadRound and order forced recoveries.
	ReadClock func() int64
	// ReadUptime reads a monotonic clock, which only times log writes and pings.
	ReadUptime   func() time.Duration
	MeasureUsage func() degradation.Usage
	// GetResumptionCount returns the highest resumption count of a member that the host has stored, or 0.
	GetResumptionCount func(memberID uint64) uint64
}

// Node is one member of a Raft group. It is not safe for concurrent use.
type Node struct {
	config Config
	log    Log
	host   Host

	// raft is nil while the node takes no part in Raft.
	raft     *raft.RawNode
	isClosed bool
	metadata metadata
	// state and last include what is not durable yet.
	state     raftlog.State
	last      raftlog.Position
	softState raft.SoftState
	view      View

	isDiskFull, isStopping bool
	// successorID is 0 if the group has no successor.
	successorID uint64
	// retainedIndex is the last result of FindRetainedIndex on a leader of the group, or 0.
	retainedIndex uint64
	// electionCounts counts the elections that this node has won.
	electionCounts map[Cause]uint64

	appender    appenderState
	applier     applierState
	ticker      tickerState
	network     networkState
	election    electionState
	leadership  leadershipState
	recovery    recoveryState
	fencing     fencingState
	reads       readState
	versions    versionState
	degradation degradationState
	cleanStop   cleanStopState
	// proposals are unapplied, in the order of their entries.
	proposals []*Proposal
}

// NewNode returns a node that continues from stored. The first step must be FinishTransition with the
// returned transition, after its Write.
func NewNode(config Config, stored StoredState) (*Node, *Transition) {
	n := &Node{config: config, log: config.Log, host: config.Host, metadata: stored.metadata, electionCounts: map[Cause]uint64{}}
	n.applier = applierState{appliedIndex: stored.appliedIndex, applyingIndex: stored.appliedIndex, isLogOnly: stored.isLogOnly}
	isMember := stored.metadata.MemberID != 0
	n.recovery = recoveryState{hasHistory: stored.HasHistory, isStale: isMember && stored.freshness == raftlog.FreshnessStale}
	n.recovery.hasTornTail = isMember && stored.hasTornTail
	n.fencing = fencingState{isRestarted: isMember, isFirstCheckPending: isMember}
	reachesMarker := isMember && stored.freshness == raftlog.FreshnessProven
	n.cleanStop.reachesMarker = reachesMarker
	return n, &Transition{
		disk: disk{metadata: stored.metadata, appliedIndex: stored.appliedIndex, isLogOnly: stored.isLogOnly},
		write: func(d *disk) error {
			switch {
			case !reachesMarker:
				return nil
			case d.metadata.SupersededBy != 0:
				return d.log.StartDurabilityMarker()
			case d.metadata.CleanStop != nil:
				return nil
			}
			return d.startProven()
		},
		finish: func() {
			if n.recovery.isStale {
				n.host.Log(slog.LevelWarn, "the Raft log has lost acknowledged writes; the replica will rejoin as a new member", "last_index", n.last.Index)
			}
			if n.applier.isLogOnly {
				n.host.Log(slog.LevelWarn, "the state machine is lost; the replica keeps its log and its vote, and waits for a snapshot", "last_index", n.last.Index)
			}
			n.host.StartTimer(TimerTick, TickInterval)
		},
	}
}

// Close leaves Raft for good, as a crash would. detail appears in the status.
func (n *Node) Close(detail string) {
	n.stopRaft()
	n.isClosed, n.recovery.detail = true, detail
	n.host.StopTimer(TimerTick)
}

// HandleTimer runs timer, which expired lateness ago. Lateness affects no safety property.
func (n *Node) HandleTimer(timer Timer, lateness time.Duration) {
	switch timer {
	case TimerTick:
		n.handleTick(lateness)
	case TimerCampaign:
		n.handleCampaignTimer()
	case TimerOutcome:
		n.abandonProposals()
	case TimerSample:
		n.handleSampleTimer(lateness)
	case TimerHandover:
		n.handleHandoverTimer()
	}
}

// Output is the work that follows a step, once its messages have been written. Waking a thread takes
// as long as a write, and the peers are on the critical path.
type Output struct {
	// NeedsAppend asks for BeginAppend, and NeedsApply for BeginApply.
	NeedsAppend, NeedsApply bool

	confirmed    []func(bool)
	commitNotice func()
}

// HasCallbacks reports whether RunCallbacks has anything to do.
func (o Output) HasCallbacks() bool { return len(o.confirmed) > 0 || o.commitNotice != nil }

// RunCallbacks must be called outside of any step.
func (o Output) RunCallbacks() {
	runConfirmations(o.confirmed, true)
	if o.commitNotice != nil {
		o.commitNotice()
	}
}

// FinishStep sends the messages of the step and returns the remaining work.
func (n *Node) FinishStep() (output Output) {
	for n.raft != nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		n.trackState(&ready)
		for _, message := range ready.Messages {
			n.dispatchMessage(message)
		}
		for _, readState := range ready.ReadStates {
			output.confirmed = n.finishReadRound(readState.RequestCtx, output.confirmed)
		}
	}
	n.advanceReads()
	output.NeedsAppend = len(n.appender.queue) > 0 && !n.appender.isWriting
	a := &n.applier
	if output.NeedsApply = a.hasNewCommits && !n.mayDeferApply(); output.NeedsApply {
		a.hasNewCommits, a.deferredBytes = false, 0
		if len(a.queue) > 0 {
			output.commitNotice = n.makeCommitNotice(a.queue[0].GetEntries())
		}
	}
	return output
}

func (n *Node) trackState(ready *raft.Ready) {
	previousState, previousSoftState := n.state, n.softState
	if count := len(ready.Entries); count > 0 {
		n.last = raftlog.GetPosition(ready.Entries[count-1])
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		n.state = raftlog.State{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
	}
	if ready.SoftState != nil {
		n.softState = *ready.SoftState
	}
	hasVotedOrNewTerm := n.state.Term != previousState.Term || n.state.Vote != previousState.Vote
	if n.softState == previousSoftState && !hasVotedOrNewTerm {
		return
	}
	if wasLeader := previousSoftState.RaftState == raft.StateLeader; wasLeader && !n.isLeader() {
		n.endLeadership()
		if n.state.Term == previousState.Term {
			n.election.cause = CauseQuorumLost
		}
	} else if !wasLeader && n.isLeader() {
		n.beginLeadership()
	}
	if n.hasLeader() {
		n.fencing.isRestarted = false
	}
	n.resumeTicking()
	n.trackLeader()
	n.updateElection(hasVotedOrNewTerm)
	n.publishView()
}

func (n *Node) isLeader() bool { return n.softState.RaftState == raft.StateLeader }

func (n *Node) hasLeader() bool { return n.softState.Lead != raft.None }

func (n *Node) dispatchMessage(message *raftpb.Message) {
	switch {
	case message.GetType() == raftpb.MsgStorageAppend:
		n.queueAppend(message)
	case message.GetType() == raftpb.MsgStorageApply:
		n.queueApply(message)
	case message.GetType() == raftpb.MsgSnap:
		if recipient := n.metadata.Membership.findMember(message.GetTo()); recipient != nil && n.isLeader() {
			n.sendSnapshot(*recipient)
		}
	case message.GetTo() == n.metadata.MemberID:
		_ = n.raft.Step(message) // It fails only once this member has been removed.
	default:
		n.sendMessage(message)
	}
}

func (n *Node) dispatchResponses(request *raftpb.Message) {
	for _, response := range request.GetResponses() {
		n.dispatchMessage(response)
	}
}

// receiveMessage steps a message from a peer, unless recovery or the election policy forbids it.
func (n *Node) receiveMessage(message *raftpb.Message) {
	if n.recovery.isStale || !n.checkLogAgainstLeader(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(n.appender.queue) >= maxQueuedAppends || n.ignoresLeader(message) {
			return
		}
	case raftpb.MsgHeartbeat:
		n.detachRetainedIndex(message)
		if n.learnSuccessor(message); n.ignoresLeader(message) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if condition, l := detachCondition(message), n.findLink(message.GetFrom()); l != nil {
			l.condition, l.answeredTerm, l.isUnverified = condition, message.GetTerm(), false
			l.conditionTerm = message.GetTerm()
		}
	case raftpb.MsgAppResp:
		// This answers a message of an earlier term. Raft would take it for an empty log, and send a snapshot.
		if message.GetIndex() == 0 && !message.GetReject() && message.GetTerm() == n.state.Term {
			return
		}
		if l := n.findLink(message.GetFrom()); l != nil {
			l.answeredTerm = message.GetTerm()
		}
	case raftpb.MsgVoteResp:
		if detachClaim(message) && message.GetTerm() == n.state.Term && !n.hasLeader() {
			n.election.claimantID = message.GetFrom()
		}
		if n.deferVote(message) {
			return
		}
	case raftpb.MsgReadIndex:
		n.answerReadRequest(message)
		return
	case raftpb.MsgReadIndexResp:
		n.receiveReadAnswer(message)
		return
	case msgPing, msgPingResp:
		n.receivePing(message)
		return
	case raftpb.MsgTimeoutNow:
		n.acceptTransfer(message)
		return
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote:
		if !n.admitElectionMessage(message) {
			return
		}
	}
	_ = n.raft.Step(message) // It fails only for a sender that is not a member.
}
