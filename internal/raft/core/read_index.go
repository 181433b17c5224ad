package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A follower may read once it has applied the commit index that its leader had after the read arrived. The
// request shows that the follower was then still in the leader's term. If the two are a quorum, no later leader
// existed, so the leader answers without a round of heartbeats.
const (
	// readTimeoutTicks ends a ReadRound after 300 to 400 ms.
	readTimeoutTicks = 4
	// maxUnansweredReadCount requests in a row make a follower dial its leader again. Heartbeats and answers
	// arrive on the leader's connection, so nothing else shows that this one is half-open.
	maxUnansweredReadCount = 3
	// maxReadLagEntries makes a follower that is catching up refuse reads instead of delaying each.
	maxReadLagEntries = 1024
)

// ReadOutcome is the result of a ReadRound.
type ReadOutcome int

// Outcomes of a ReadRound.
const (
	// ReadAllowed means that the state machine reflects every commit that preceded the round's reads.
	ReadAllowed ReadOutcome = iota + 1
	// ReadInterrupted means that a later round may succeed.
	ReadInterrupted
	// ReadRefused means that this replica is in no condition to serve reads.
	ReadRefused
)

// ReadRound is shared by the reads that arrive before its request is sent. Its fields are final once Done is closed.
type ReadRound struct {
	Done    chan struct{}
	Outcome ReadOutcome
	// Index is the leader's commit index.
	Index uint64
	// ClockOffsetMillis turns Config.ReadClock into the leader's, or a later one by the delay of the request.
	ClockOffsetMillis int64
	// LeaderMillis is the leader's clock at the moment when Index was its commit index.
	LeaderMillis int64

	id, term     uint64
	sentAtMillis int64
	ageTicks     int
}

// readState holds a follower's rounds. One request is in flight at a time.
type readState struct {
	open, sent *ReadRound
	// answered wait for the apply, in the order of their indexes.
	answered []*ReadRound
	lastID   uint64
	// unansweredCount counts the requests that have timed out since the last answer.
	unansweredCount int
}

func (s *readState) isEmpty() bool { return s.open == nil && s.sent == nil && len(s.answered) == 0 }

func (r *ReadRound) finish(outcome ReadOutcome) {
	r.Outcome = outcome
	close(r.Done)
}

// JoinReadRound returns the round of a read that has arrived before the call.
func (n *Node) JoinReadRound() *ReadRound {
	if n.reads.open == nil {
		n.reads.open = &ReadRound{Done: make(chan struct{})}
		n.resumeTicking()
	}
	return n.reads.open
}

func (n *Node) isQuorumWith(otherID uint64) bool {
	return n.metadata.Membership.hasQuorum(func(id uint64) bool { return id == n.metadata.MemberID || id == otherID })
}

// advanceReads ends each step, when n.state has every term in which this node has voted.
func (n *Node) advanceReads() {
	s := &n.reads
	for len(s.answered) > 0 && s.answered[0].Index <= n.applier.appliedIndex {
		s.answered[0].finish(ReadAllowed)
		s.answered = slices.Delete(s.answered, 0, 1)
	}
	if s.sent != nil && (s.sent.term != n.state.Term || !n.hasLeader()) {
		s.sent.finish(ReadInterrupted)
		s.sent = nil
	}
	round := s.open
	if round == nil || s.sent != nil {
		return
	}
	s.open = nil
	switch l := n.findLink(n.softState.Lead); {
	case n.raft == nil || n.recovery.isStale || n.recovery.isRestoring || n.applier.lacksData():
		round.finish(ReadRefused)
	case l == nil || l.connection == nil:
		round.finish(ReadInterrupted)
	case !n.isQuorumWith(l.Peer.ID):
		round.finish(ReadRefused)
	default:
		if s.lastID == 0 {
			s.lastID = n.config.Random.Uint64() // An earlier process may have had this term too.
		}
		s.lastID++
		s.sent, round.id, round.term, round.sentAtMillis = round, s.lastID, n.state.Term, n.config.ReadClock()
		n.sendMessage(&raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), To: &l.Peer.ID, Term: &round.term, Index: &round.id})
	}
}

// answerReadRequest sends the answer behind the appends, so that it shares a packet with the announcement of the commit.
func (n *Node) answerReadRequest(request *raftpb.Message) {
	status, l := n.raft.BasicStatus(), n.findLink(request.GetFrom())
	if l == nil {
		return
	}
	// A leader term begins only once the commit index covers all earlier terms.
	isConfirmed := status.RaftState == raft.StateLeader && n.leadership.leaderTerm != nil && request.GetTerm() == status.GetTerm() && n.isQuorumWith(l.Peer.ID)
	n.recordRequest(0)
	l.sendDeferredAppend(status.GetTerm())
	n.sendMessage(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), To: &l.Peer.ID, Term: request.Term, Index: request.Index,
		Reject: new(!isConfirmed), Commit: new(status.GetCommit()), LogTerm: new(uint64(n.config.ReadClock())),
	})
}

func (n *Node) receiveReadAnswer(answer *raftpb.Message) {
	s := &n.reads
	round := s.sent
	if s.unansweredCount = 0; round == nil || answer.GetIndex() != round.id {
		return
	}
	s.sent, round.Index, round.ClockOffsetMillis = nil, answer.GetCommit(), int64(answer.GetLogTerm())-round.sentAtMillis
	round.LeaderMillis = int64(answer.GetLogTerm())
	switch {
	case answer.GetReject():
		round.finish(ReadInterrupted)
	case round.Index > n.applier.appliedIndex+maxReadLagEntries:
		round.finish(ReadRefused)
	default:
		s.answered = append(s.answered, round)
	}
}

// ageReads adds tickCount to the age of each round, and interrupts those that reach readTimeoutTicks.
func (n *Node) ageReads(tickCount int) {
	s := &n.reads
	interruptIfOld := func(round *ReadRound) (isInterrupted bool) {
		if round.ageTicks += tickCount; round.ageTicks >= readTimeoutTicks {
			round.finish(ReadInterrupted)
		}
		return round.Outcome != 0
	}
	s.answered = slices.DeleteFunc(s.answered, interruptIfOld)
	if s.open != nil && interruptIfOld(s.open) {
		s.open = nil
	}
	if s.sent == nil || !interruptIfOld(s.sent) {
		return
	}
	s.sent = nil
	s.unansweredCount++
	if l := n.findLink(n.softState.Lead); l != nil && s.unansweredCount >= maxUnansweredReadCount {
		s.unansweredCount = 0
		n.dropConnection(l.connection)
	}
}
