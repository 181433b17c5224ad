package scheduler

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	simulatedWorkerCount  = 4
	simulatedStartedCount = 1024
	serviceTime           = 200 * time.Microsecond
	refusalTime           = 10 * time.Microsecond
	capacity              = simulatedWorkerCount * int(time.Second/serviceTime)
)

type event struct {
	at  time.Duration
	run func()
}

type eventHeap []event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].at < h[j].at }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(item any)     { *h = append(*h, item.(event)) }
func (h *eventHeap) Pop() (item any) {
	item, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return item
}

// pool is a group of connections that each send the next request thinkTime after a reply.
type pool struct {
	connectionCount int
	thinkTime       time.Duration
	chooseClass     func(*rand.Rand) Class
	// blockedTime is how long a request waits for a lock, without a worker.
	blockedTime time.Duration
	// extraRefusalTime is added to refusalTime.
	extraRefusalTime time.Duration
	// extraTurnCount turns follow the first one of each request. waits then holds the time until its last.
	extraTurnCount int

	waits        []time.Duration
	refusedCount int
}

type simulatedRequest struct {
	Ticket
	pool      *pool
	sentAt    time.Duration
	turnCount int
}

func (*simulatedRequest) RunTurn(*Turn) {}

type simulation struct {
	t               *testing.T
	random          *rand.Rand
	queue           *queue
	events          eventHeap
	now, end        time.Duration
	freeWorkerCount int
}

func (s *simulation) runAfter(delay time.Duration, run func()) {
	heap.Push(&s.events, event{s.now + delay, run})
}

func (s *simulation) sendRequest(r *simulatedRequest) {
	s.runAfter(time.Duration(s.random.ExpFloat64()*float64(r.pool.thinkTime)), func() {
		if s.now < s.end {
			r.sentAt, r.turnCount = s.now, 0
			s.queue.add(&r.Ticket, r.pool.chooseClass(s.random), s.now)
		}
	})
}

// getStartedFlow counts an unsorted ticket as started, as Turn.Suspend does.
func getStartedFlow(q *queue, ticket *Ticket) *flow {
	if ticket.tag == nil {
		ticket.tag = q.getTagFlow(ticket.class)
		q.countStarted(ticket.tag)
	}
	return ticket.tag
}

func (s *simulation) startRequests() {
	for ; s.freeWorkerCount > 0; s.freeWorkerCount-- {
		ticket, isRefused := s.queue.takeTicket(s.now, false)
		if ticket == nil {
			return
		}
		r, tag := ticket.Task.(*simulatedRequest), getStartedFlow(s.queue, ticket)
		duration, blockedTime := refusalTime+r.pool.extraRefusalTime, time.Duration(0)
		if r.pool.waits = append(r.pool.waits, s.now-r.sentAt); isRefused {
			r.pool.refusedCount++
		} else {
			duration, blockedTime = serviceTime, r.pool.blockedTime
			require.LessOrEqual(s.t, s.queue.slotStartedCount, simulatedStartedCount+simulatedWorkerCount)
		}
		s.runAfter(duration, func() { s.freeWorkerCount++ })
		s.runAfter(duration+blockedTime, func() {
			s.queue.finish(tag)
			if r.turnCount++; !isRefused && r.turnCount <= r.pool.extraTurnCount {
				s.queue.addRest(ticket, ticket.class, s.now)
			} else {
				s.sendRequest(r)
			}
		})
	}
}

// simulateLoad offers the load of pools for 2 s, and checks that the queue then empties completely.
func simulateLoad(t *testing.T, seed uint64, pools ...*pool) {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), queue: newQueue(simulatedStartedCount), end: 2 * time.Second, freeWorkerCount: simulatedWorkerCount}
	for _, p := range pools {
		for range p.connectionCount {
			r := &simulatedRequest{pool: p}
			r.Task = r
			s.sendRequest(r)
		}
	}
	for at := time.Duration(0); at < s.end+MaxWait; at += checkInterval {
		s.runAfter(at, func() {})
	}
	for len(s.events) > 0 {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
		s.startRequests()
	}
	require.Zero(t, s.queue.getQueuedCount()+s.queue.root.startedCount+s.queue.slotQueuedCount+s.queue.slotStartedCount)
	require.Empty(t, s.queue.flows)
}

func (p *pool) getPercentile(percent int) time.Duration {
	slices.Sort(p.waits)
	return p.waits[(len(p.waits)-1)*percent/100]
}

func chooseSlots(first, count int) func(*rand.Rand) Class {
	return func(random *rand.Rand) Class { return Class{slot.ID(first + random.IntN(count)), random.Uint64N(2000)} }
}

func newLightPool(chooseClass func(*rand.Rand) Class) *pool {
	return &pool{connectionCount: 64, thinkTime: 64 * time.Millisecond, chooseClass: chooseClass}
}

func TestOverloadKeepsTheGoodputAndSparesOtherSlots(t *testing.T) {
	for _, connectionCount := range []int{256, 2000, 19_000} {
		for _, hotSlotCount := range []int{1, 7, 1600} {
			t.Run(fmt.Sprint(connectionCount, " connections on ", hotSlotCount, " slots"), func(t *testing.T) {
				hot := &pool{connectionCount: connectionCount, thinkTime: time.Millisecond, chooseClass: chooseSlots(0, hotSlotCount)}
				other, keyless := newLightPool(chooseSlots(hotSlotCount, 9*hotSlotCount)), newLightPool(func(*rand.Rand) Class { return Keyless })
				simulateLoad(t, uint64(connectionCount), hot, other, keyless)
				require.Greater(t, len(hot.waits)-hot.refusedCount+len(other.waits)+len(keyless.waits), 2*capacity*9/10)
				require.Less(t, hot.getPercentile(100), MaxWait+50*time.Millisecond)
				require.Equal(t, connectionCount == 19_000, hot.refusedCount > 0)
				require.Zero(t, other.refusedCount+keyless.refusedCount)
				// A hot slot with an empty queue is sparse too, so one request of each can come first.
				round := time.Duration(hotSlotCount) * serviceTime / simulatedWorkerCount
				require.Less(t, other.getPercentile(90), 5*time.Millisecond+round/2)
				require.Less(t, other.getPercentile(100), 40*time.Millisecond+2*round)
			})
		}
	}
}

func TestWaitsOfAPipelineDoNotAddUpInOverload(t *testing.T) {
	hot := &pool{connectionCount: 10_000, thinkTime: time.Millisecond, chooseClass: chooseSlots(0, 3)}
	pipelines := &pool{connectionCount: 50, thinkTime: time.Millisecond, chooseClass: chooseSlots(0, 3), extraTurnCount: 5}
	other := newLightPool(chooseSlots(3, 30))
	simulateLoad(t, 1, hot, pipelines, other)
	require.Less(t, pipelines.getPercentile(100), MaxWait+100*time.Millisecond)
	require.Greater(t, len(pipelines.waits)-pipelines.refusedCount, 500)
	require.Less(t, other.getPercentile(100), 40*time.Millisecond)
}

// Refusing each connection once takes longer than MaxWait, so a refusal is always due.
func TestContinuousRefusalsSpareOtherSlotsAndKeylessRequests(t *testing.T) {
	for _, hotSlotCount := range []int{1, 7, 1600} {
		t.Run(fmt.Sprint(hotSlotCount, " slots"), func(t *testing.T) {
			hot := &pool{connectionCount: 19_000, thinkTime: time.Millisecond, chooseClass: chooseSlots(0, hotSlotCount), extraRefusalTime: 80 * time.Microsecond}
			other, keyless := newLightPool(chooseSlots(hotSlotCount, 9*hotSlotCount)), newLightPool(func(*rand.Rand) Class { return Keyless })
			simulateLoad(t, 1, hot, other, keyless)
			require.Zero(t, other.refusedCount)
			require.Less(t, other.getPercentile(90), 5*time.Millisecond)
			require.Less(t, keyless.getPercentile(100), MaxWait/2+10*time.Millisecond)
		})
	}
}

func TestRequestsWithoutASlotWaitHalfTheLimitAmongManySlots(t *testing.T) {
	for _, slotCount := range []int{1600, slot.Count} {
		pools := []*pool{{connectionCount: 6000, thinkTime: time.Millisecond, chooseClass: chooseSlots(0, slotCount)}}
		for _, class := range classesWithoutSlot {
			pools = append(pools, newLightPool(func(*rand.Rand) Class { return class }))
		}
		simulateLoad(t, 1, pools...)
		for _, p := range pools[1:] {
			require.Less(t, p.getPercentile(100), MaxWait/2+10*time.Millisecond)
		}
	}
}

func TestKeylessOverloadSparesTheSlots(t *testing.T) {
	keyless := &pool{connectionCount: 7000, thinkTime: time.Millisecond, chooseClass: func(*rand.Rand) Class { return Keyless }}
	other := newLightPool(chooseSlots(0, 60))
	simulateLoad(t, 1, keyless, other)
	require.Greater(t, keyless.getPercentile(50), MaxWait/2)
	require.Less(t, other.getPercentile(100), 5*time.Millisecond)
}

func TestKeylessOverloadLeavesMostTurnsToTheSlots(t *testing.T) {
	keyless := &pool{connectionCount: 7000, thinkTime: time.Millisecond, chooseClass: func(*rand.Rand) Class { return Keyless }}
	players := &pool{connectionCount: capacity * 8, thinkTime: 10 * time.Second, chooseClass: chooseSlots(0, 1600)}
	simulateLoad(t, 1, keyless, players)
	require.Zero(t, players.refusedCount)
}

// A leaderboard gets one turn in a round of all players, far less than its share of the requests.
func TestSharedKeyWaitsHalfTheLimitWhileTheQueueIsShort(t *testing.T) {
	players := &pool{connectionCount: 1000, thinkTime: time.Millisecond, chooseClass: chooseSlots(0, 1)}
	shared := &pool{connectionCount: 100, thinkTime: time.Millisecond, chooseClass: func(*rand.Rand) Class { return Class{0, 1 << 40} }}
	simulateLoad(t, 1, players, shared)
	require.Zero(t, shared.refusedCount)
	require.Less(t, shared.getPercentile(100), MaxWait/2+10*time.Millisecond)
}

func TestBlockedRequestsLeaveRoomForOthers(t *testing.T) {
	for name, classes := range map[string][2]func(*rand.Rand) Class{
		"one tag":   {func(*rand.Rand) Class { return Class{0, 1 << 40} }, chooseSlots(0, 1)},
		"one slot":  {chooseSlots(0, 1), chooseSlots(1, 60)},
		"200 slots": {chooseSlots(0, 200), chooseSlots(200, 60)},
		"keyless":   {func(*rand.Rand) Class { return Keyless }, chooseSlots(0, 60)},
	} {
		t.Run(name, func(t *testing.T) {
			blocked := &pool{connectionCount: 5000, thinkTime: 500 * time.Millisecond, chooseClass: classes[0], blockedTime: 3 * time.Second}
			other := newLightPool(classes[1])
			simulateLoad(t, 1, blocked, other)
			require.Zero(t, other.refusedCount)
			require.Less(t, other.getPercentile(100), 20*time.Millisecond)
		})
	}
}

// The model knows only which tickets are queued, and in which order for each class.
func TestRandomOperationsKeepOrderAndLoseNoTicket(t *testing.T) {
	classes := []Class{Keyless, Wakeup, {0, 0}, {0, 1}, {0, 2}, {1, 0}, {1, 1}, {2, 0}}
	for seed := range uint64(400) {
		random, q := rand.New(rand.NewPCG(seed, 0)), newQueue(2+int(seed%40))
		queued, started, now := map[Class][]*Ticket{}, []*flow(nil), time.Duration(0)
		startTicket := func(ticket *Ticket) {
			class := ticket.class
			require.Same(t, queued[class][0], ticket, "seed %d", seed)
			queued[class], started = queued[class][1:], append(started, getStartedFlow(q, ticket))
		}
		for step := 0; step < 3000 || q.getQueuedCount()+len(started) > 0; step++ {
			now += time.Duration(random.Int64N(int64(2 * time.Millisecond)))
			switch choice := random.IntN(10); {
			case choice < 4 && step < 3000:
				class, ticket := classes[random.IntN(len(classes))], &Ticket{}
				q.add(ticket, class, now)
				queued[class] = append(queued[class], ticket)
			case choice < 7:
				isPaused := random.IntN(4) == 0
				if ticket := q.takeNext(now, isPaused); ticket != nil {
					require.False(t, isPaused && ticket.class.hasSlot(), "seed %d", seed)
					startTicket(ticket)
				} else if !isPaused && len(started) == 0 {
					require.Zero(t, q.getQueuedCount(), "seed %d: nothing runs, and no ticket may start", seed)
				}
			case choice < 8 && seed >= 200:
				isPaused := random.IntN(4) == 0
				if ticket, isRefused := q.takeTicket(now, isPaused); ticket != nil {
					require.True(t, isRefused == ticket.class.hasSlot() || !isRefused && !isPaused, "seed %d", seed)
					startTicket(ticket)
				}
			case choice < 8:
				if ticket, isRefused := q.takeExpired(now, random.IntN(4) == 0); ticket != nil {
					require.True(t, ticket.class.hasSlot() && now-ticket.queuedAt >= minOvertakenWait && (!isRefused || now-ticket.queuedAt >= MaxWait), "seed %d", seed)
					startTicket(ticket)
				}
			case len(started) > 0:
				index := random.IntN(len(started))
				q.finish(started[index])
				started = slices.Delete(started, index, index+1)
			}
		}
		require.Nil(t, q.takeNext(now, false))
		require.Empty(t, q.flows, "seed %d", seed)
	}
}
