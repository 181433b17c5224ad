package core

import (
	"container/heap"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/raftlog"
)

var isTracing = flag.Bool("trace-events", false, "print the faults and log messages of each simulation")

type event struct {
	at       time.Duration
	sequence uint64
	// owner, if set, cancels the event by crashing and delays it by pausing.
	owner *process
	run   func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(e any) { *q = append(*q, e.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation runs the processes of one group in virtual time. Its seed determines every event.
type simulation struct {
	t          testing.TB
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount uint64
	startCount uint64

	servers []*server
	// peers are the addresses of the first voters, and addresses those that should vote now.
	peers, addresses []string

	networkDelay time.Duration
	// lossPercent of the messages vanish, although a TCP connection would lose only a suffix.
	lossPercent int
	// requestInterval is the mean gap between the requests of a leader term. Zero makes the group idle.
	requestInterval  time.Duration
	announcesCommits bool

	// committed holds the state after each entry that any process has applied. Index 0 is unused.
	committed []committedEntry
	// leaders holds the member ID of each term's leader.
	leaders      map[uint64]uint64
	requests     []*writeRequest
	counts       eventCounts
	requestCount int
	generations  generations
	placement    placementHistory
	// stopTokens is the memory of the stop registry, by address.
	stopTokens              map[string]*StopToken
	stopRegistrySilentUntil time.Duration
	// damaged lists the servers that have lost data, or have asked to give up their member ID, since
	// the group was last intact. The last did so when damagedIndex was the next index to commit.
	damaged      []*server
	damagedIndex uint64
}

type committedEntry struct {
	term uint64
	data string
}

// eventCounts shows what the simulations have covered.
type eventCounts map[string]int

// writeRequest is a proposal. Its data is unique.
type writeRequest struct {
	proposer *process
	data     string
	position raftlog.Position
	outcome  Outcome
}

func newSimulation(t testing.TB, seed uint64, voterCount, spareCount int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), networkDelay: time.Millisecond, requestInterval: 30 * time.Millisecond,
		committed: []committedEntry{{}, {term: genesis.Term}}, leaders: map[uint64]uint64{}, counts: eventCounts{},
		generations: generations{superseded: map[uint64][]committedEntry{}}, stopTokens: map[string]*StopToken{},
	}
	for i := range voterCount + spareCount {
		s.servers = append(s.servers, &server{simulation: s, address: string(rune('a' + i)), diskDelay: time.Millisecond})
		if i < voterCount {
			s.peers = append(s.peers, s.servers[i].address)
		}
	}
	s.addresses = s.peers
	return s
}

func (s *simulation) trace(format string, values ...any) {
	if *isTracing {
		fmt.Printf("%9.3f %s\n", s.now.Seconds(), fmt.Sprintf(format, values...))
	}
}

// require takes no variadic arguments, which would allocate for each of millions of checks.
func (s *simulation) require(holds bool, invariant string) {
	if !holds {
		s.t.Helper()
		for _, v := range s.servers {
			if v.process != nil {
				s.t.Logf("%s: %+v", v.address, v.process.node.GetStatus())
			}
		}
		s.t.Fatalf("violated at %v: %s", s.now, invariant)
	}
}

func (s *simulation) drawChance(percent int) bool { return s.random.IntN(100) < percent }

// drawDuration returns an exponentially distributed duration.
func (s *simulation) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

func (s *simulation) schedule(owner *process, delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, &event{s.now + delay, s.eventCount, owner, run})
}

// runUntil reports whether isDone, which is checked every 10 ms, became true within timeout.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; !isDone(); s.runFor(10 * time.Millisecond) {
		if s.now >= deadline {
			return false
		}
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	defer func() {
		if failure := recover(); failure != nil {
			s.require(false, fmt.Sprintf("no step panics: %v\n%s", failure, debug.Stack()))
		}
	}()
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].at <= end {
		e := heap.Pop(&s.events).(*event)
		switch s.now = e.at; {
		case e.owner == nil:
			e.run()
		case !e.owner.isRunning():
		case s.now < e.owner.pausedUntil:
			s.schedule(e.owner, e.owner.pausedUntil-s.now+s.drawDuration(time.Millisecond), e.run)
		default:
			s.runInGeneration(e.owner, func() {
				e.run()
				e.owner.finishStep()
			})
		}
	}
	s.now = end
}

func (s *simulation) getLastCommitted() raftlog.Position {
	return raftlog.Position{Term: s.committed[len(s.committed)-1].term, Index: uint64(len(s.committed) - 1)}
}

func (s *simulation) checkApplied(entry *raftpb.Entry) {
	applied := committedEntry{entry.GetTerm(), string(entry.GetData())}
	if entry.GetIndex() == uint64(len(s.committed)) {
		s.committed = append(s.committed, applied)
	}
	s.require(s.committed[entry.GetIndex()] == applied, "all replicas apply the same entry at an index")
}

func (s *simulation) checkLeader(n *Node) {
	previous, hasLeader := s.leaders[n.state.Term]
	s.require(!hasLeader, fmt.Sprintf("term %d has one leader, but had member %d", n.state.Term, previous))
	s.leaders[n.state.Term] = n.metadata.MemberID
	s.require(n.log.GetState().Term == n.state.Term, "a leader's term is durable")
	// The leader's last entry is the one that begins its term.
	if last := s.getLastCommitted(); n.state.Term > last.Term {
		s.require(n.last.Index > last.Index, "a new leader has every committed entry")
	}
}

func (s *simulation) isCommitted(request *writeRequest) bool {
	index := request.position.Index
	return index < uint64(len(s.committed)) && s.committed[index].data == request.data
}

func (s *simulation) checkOutcomes() {
	isCommitted := map[string]bool{}
	for _, entry := range s.committed {
		isCommitted[entry.data] = true
	}
	for _, request := range s.requests {
		s.require(request.outcome != Dropped || !isCommitted[request.data], "a dropped proposal never applies")
	}
}

func (s *simulation) noteDamage(v *server) {
	if s.damagedIndex = s.getLastCommitted().Index + 1; !slices.Contains(s.damaged, v) {
		s.damaged = append(s.damaged, v)
	}
}

func (s *simulation) findServer(address string) *server { return s.servers[address[0]-'a'] }

// findLeader returns the server that leads the highest term, or nil.
func (s *simulation) findLeader() (leader *server) {
	for _, v := range s.servers {
		if p := v.process; p != nil && p.node.isLeader() && (leader == nil || p.node.state.Term > leader.process.node.state.Term) {
			leader = v
		}
	}
	return leader
}

// listOthers returns the listed servers other than excluded.
func (s *simulation) listOthers(excluded ...*server) (others []*server) {
	for _, address := range s.addresses {
		if v := s.findServer(address); !slices.Contains(excluded, v) {
			others = append(others, v)
		}
	}
	return others
}

// isIntact reports whether the listed servers know that they are the voters, have proven disks, and
// have applied everything up to appliedIndex.
func (s *simulation) isIntact(appliedIndex uint64) bool {
	leader := s.findLeader()
	if leader == nil || leader.process.node.leadership.pendingChangeIndex != 0 {
		return false
	}
	current := &leader.process.node.metadata.Membership
	return current.GroupID != 0 && current.isSettled() && slices.Equal(current.Addresses, s.addresses) &&
		!slices.ContainsFunc(s.listOthers(), func(v *server) bool {
			if v.process == nil {
				return true
			}
			n := v.process.node
			return !n.isProven() || n.IsLogOnly() || n.metadata.Membership.Index != current.Index || !current.isVoter(n.metadata.MemberID) ||
				n.applier.appliedIndex < appliedIndex
		})
}

// waitUntilIntact requires that the group commits a new entry, and that every listed server applies it.
func (s *simulation) waitUntilIntact() (leader *server) {
	s.t.Helper()
	appliedIndex, nextRequestAt := s.getLastCommitted().Index+1, s.now
	s.require(s.runUntil(time.Minute, func() bool {
		if leader = s.findLeader(); leader != nil && s.now >= nextRequestAt && leader.process.node.leadership.leaderTerm != nil {
			nextRequestAt = s.now + time.Second
			p := leader.process
			p.schedule(0, func() { p.propose(p.leaderTerm) })
			p.requestMembers()
		}
		return s.isIntact(appliedIndex) && leader.process.node.leadership.leaderTerm != nil
	}), "the group recovers once the faults have ended")
	return leader
}
