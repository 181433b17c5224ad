package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	modelRunTime      = 50 * time.Microsecond
	modelCapacity     = int(time.Second / modelRunTime)
	modelTimeout      = 1350 * time.Millisecond
	modelReplyLatency = 4 * time.Millisecond
)

// modelRouter refuses the requests for which it has no credit. A request of tag 0 counts against tagCredit.
type modelRouter struct{ openCount, credit, tagOpenCount, tagCredit int }

type modelRequest struct {
	Ticket
	router     *modelRouter
	answerAt   time.Duration
	tagPercent int
}

func (*modelRequest) RunTurn(*Turn) {}

// loadModel is one worker with a queue and a loadMonitor, behind routers.
type loadModel struct {
	random  *rand.Rand
	queue   *queue
	long    longCommands
	monitor loadMonitor
	routers []modelRouter
	now     time.Duration
	// tagFreeAt is when the request of tag 0 that lockedTag has started ends. That takes tagRunTime, and no worker.
	tagRunTime, tagFreeAt time.Duration
	lockedTag             *flow
	answers               []*modelRequest
	loadResult
}

type loadResult struct {
	waits, tagWaits                      []time.Duration
	nodeRefusalCount, routerRefusalCount int
}

func newLoadModel(routerCount int) *loadModel {
	return &loadModel{random: rand.New(rand.NewPCG(1, 0)), queue: newQueue(simulatedStartedCount), routers: make([]modelRouter, routerCount)}
}

func (m *loadModel) offerRequest(class Class) {
	router := &m.routers[m.random.IntN(len(m.routers))]
	openCount, credit := &router.openCount, router.credit
	if class.Tag == 0 {
		openCount, credit = &router.tagOpenCount, router.tagCredit
	}
	if credit > 0 && *openCount >= credit {
		if class.Tag != 0 {
			m.routerRefusalCount++
		}
		return
	}
	*openCount++
	r := &modelRequest{router: router}
	r.Task, r.Timeout = r, modelTimeout
	m.queue.add(&r.Ticket, class, m.now)
	m.queue.sortTickets()
}

func (m *loadModel) chooseClass() Class {
	return Class{slot.ID(m.random.IntN(64)), 1 + m.random.Uint64N(2000)}
}

func (m *loadModel) answerRequests() {
	for ; len(m.answers) > 0 && m.answers[0].answerAt <= m.now; m.answers = m.answers[1:] {
		r, router := m.answers[0], m.answers[0].router
		if router.credit = 0; m.monitor.creditPercent.Load() > 0 {
			router.credit = router.openCount*int(m.monitor.creditPercent.Load())/100 + 1
		}
		if r.class.Tag != 0 {
			router.openCount--
			continue
		}
		if router.tagCredit = 0; r.tagPercent > 0 {
			router.tagCredit = router.tagOpenCount*r.tagPercent/100 + 1
		}
		router.tagOpenCount--
	}
}

func (m *loadModel) serveRequest() {
	if m.lockedTag != nil && m.now >= m.tagFreeAt {
		m.queue.changeState(m.lockedTag, stateAwaitingLock, stateOther)
		m.queue.finish(m.lockedTag)
		m.lockedTag = nil
	}
	for isRefused := true; isRefused; {
		var ticket *Ticket
		m.monitor.update(m.now, m.queue, &m.long)
		if ticket, isRefused = m.queue.takeTicket(m.now, false); ticket == nil {
			return
		}
		r := ticket.Task.(*modelRequest)
		r.tagPercent, r.answerAt = m.monitor.recordStart(ticket, m.now, isRefused), m.now+modelReplyLatency
		m.answers = append(m.answers, r)
		switch {
		case isRefused:
			m.nodeRefusalCount++
		case ticket.class.Tag == 0:
			m.tagWaits, m.lockedTag, m.tagFreeAt = append(m.tagWaits, m.now-ticket.queuedAt), ticket.tag, m.now+m.tagRunTime
			m.queue.changeState(ticket.tag, stateOther, stateAwaitingLock)
			continue
		default:
			m.waits = append(m.waits, m.now-ticket.queuedAt)
		}
		m.queue.finish(ticket.tag)
	}
}

// runLoad offers rate requests a second on all tags, and tagRate on tag 0.
func (m *loadModel) runLoad(duration time.Duration, rate, tagRate int) loadResult {
	m.loadResult = loadResult{}
	for step := range int(duration / modelRunTime) {
		for range (step+1)*rate/modelCapacity - step*rate/modelCapacity {
			m.offerRequest(m.chooseClass())
		}
		for range (step+1)*tagRate/modelCapacity - step*tagRate/modelCapacity {
			m.offerRequest(Class{})
		}
		m.answerRequests()
		m.serveRequest()
		m.now += modelRunTime
	}
	slices.Sort(m.waits)
	slices.Sort(m.tagWaits)
	return m.loadResult
}

func TestCreditKeepsTheExcessInTheRouters(t *testing.T) {
	for _, routerCount := range []int{1, 60, 2000} {
		for _, percent := range []int{150, 500} {
			t.Run(fmt.Sprint(routerCount, " routers at ", percent, " percent"), func(t *testing.T) {
				m := newLoadModel(routerCount)
				m.runLoad(2500*time.Millisecond, modelCapacity*percent/100, 0)
				overload := m.runLoad(time.Second, modelCapacity*percent/100, 0)
				require.Greater(t, len(overload.waits), modelCapacity*95/100)
				require.Less(t, overload.waits[len(overload.waits)/2], 2*targetDelay+time.Duration(routerCount)*modelRunTime)
				require.Less(t, overload.nodeRefusalCount, overload.routerRefusalCount/100)

				m.runLoad(time.Second, modelCapacity/2, 0)
				recovered := m.runLoad(time.Second, modelCapacity/2, 0)
				require.Less(t, slices.Max(recovered.waits), time.Millisecond)
				require.Zero(t, recovered.nodeRefusalCount)
				require.False(t, m.queue.isOverloaded)
			})
		}
	}
}

func TestHotTagKeepsItsGoodputAndDelaysNoOther(t *testing.T) {
	const tagCapacity = 2000
	for _, routerCount := range []int{1, 60, 2000} {
		m := newLoadModel(routerCount)
		m.tagRunTime = time.Second / tagCapacity
		m.runLoad(2500*time.Millisecond, modelCapacity/2, 5*tagCapacity)
		result := m.runLoad(time.Second, modelCapacity/2, 5*tagCapacity)
		require.Greater(t, len(result.tagWaits), tagCapacity*95/100)
		require.Less(t, slices.Max(result.waits), 5*time.Millisecond)
		require.Less(t, time.Duration(m.monitor.delay.Load()), time.Millisecond)
		if routerCount < tagCapacity/10 {
			require.Less(t, slices.Max(result.tagWaits), 3*targetDelay)
			require.Zero(t, result.nodeRefusalCount)
		}
	}
}

func TestBacklogOfAFailoverIsServed(t *testing.T) {
	for _, percent := range []int{50, 70, 80} {
		m, rate := newLoadModel(60), modelCapacity*percent/100
		for range rate * 8 / 10 {
			m.offerRequest(m.chooseClass())
		}
		result := m.runLoad(5*time.Second, rate, 0)
		require.Zero(t, result.nodeRefusalCount+result.routerRefusalCount, "at %d percent", percent)
		require.Greater(t, slices.Max(result.waits), MaxWait)
	}
}

func TestRequestIsRefusedAtItsTimeoutEvenInAShortQueue(t *testing.T) {
	q, direct, routed := newQueue(simulatedStartedCount), &Ticket{}, &Ticket{Timeout: time.Second}
	q.add(direct, Class{}, 0)
	q.add(routed, Class{}, 0)
	for _, now := range []time.Duration{0, time.Second - 1} {
		ticket, _ := q.takeTicket(now, true)
		require.Nil(t, ticket)
	}
	ticket, isRefused := q.takeTicket(time.Second, true)
	require.Same(t, routed, ticket)
	require.True(t, isRefused)
	ticket, isRefused = q.takeTicket(time.Second, false)
	require.Same(t, direct, ticket)
	require.False(t, isRefused)
}

func TestFlowsShareRunTimeAndNotTurns(t *testing.T) {
	for name, classes := range map[string][2]Class{"slots": {{1, 0}, {2, 0}}, "tags": {{1, 1}, {1, 2}}} {
		q, runTimes := newQueue(simulatedStartedCount), map[Class]time.Duration{}
		costs := map[Class]time.Duration{classes[0]: 3 * runTimeQuantum, classes[1]: time.Millisecond}
		for range 2 {
			q.add(&Ticket{}, classes[0], 0)
			q.add(&Ticket{}, classes[1], 0)
		}
		q.sortTickets()
		for range 5000 {
			ticket := q.takeNext(0, false)
			runTimes[ticket.class] += costs[ticket.class]
			ticket.tag.chargeRunTime(costs[ticket.class])
			q.finish(ticket.tag)
			q.add(ticket, ticket.class, 0)
		}
		require.InEpsilon(t, runTimes[classes[0]], runTimes[classes[1]], 0.05, name)
	}
}

func TestLongCommandThatWaitsForSomethingElseKeepsOutNoOther(t *testing.T) {
	l, q := newLongCommands(1), newQueue(simulatedStartedCount)
	addTurn := func(id slot.ID) *Turn {
		turn := &Turn{turnState: turnState{long: longState{nextSlot: id, mayRefuse: true}}}
		l.addTurn(turn)
		return turn
	}
	for range l.maxCountPerSlot {
		addTurn(1)
	}
	first, second := addTurn(1), addTurn(1)
	require.True(t, addTurn(2).long.isAdmitted)
	require.Equal(t, []*Turn{first, second}, l.waiting)

	suspended := l.takeRunnable()
	l.removeTurn(suspended)
	require.True(t, first.long.isAdmitted)
	l.addTurn(suspended)
	require.True(t, suspended.long.isAdmitted)

	require.Nil(t, l.takeExpired(MaxWait-expiryCheckInterval, q))
	require.Same(t, second, l.takeExpired(MaxWait, q))
	require.True(t, second.long.isRefused)
}
