package scheduler

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// MaxWait leaves a request that starts just before it 100 ms of the 500 in which it must be answered.
	MaxWait = 400 * time.Millisecond
	// maxUnrefusedCount requests may wait for any time. So few wait long only for a stalled disk or for
	// a long command, and a refusal would relieve neither.
	maxUnrefusedCount = 256
	// From longQueueCount to twice as many requests, MaxWait falls by a quarter.
	longQueueCount = 3000
	// maxStartedPerTag leaves most workers to other tags once the queue is sorted.
	maxStartedPerTag = 16
	// maxUnsortedWait is how long requests may wait in the order of their arrival, which costs less CPU time.
	maxUnsortedWait = 2 * time.Millisecond
	// While refusals are due, one turn follows refusalsPerTurn of them. It goes to a class without a slot, or to
	// a slot whose queue is shorter by shortQueueDivisor than that of the slot being refused.
	refusalsPerTurn   = 8
	shortQueueDivisor = 4
	// takeDelayedWithoutSlot gets one turn in turnsPerDelayedTurn, in bursts of up to maxDelayedBurst, because its
	// requests may cost far more than the others.
	turnsPerDelayedTurn = 16
	maxDelayedBurst     = 64
	// MinContinuedWait in a long queue lets a pipeline continue for up to maxContinuedTurns without queueing again.
	// Otherwise its waits would add up to seconds.
	MinContinuedWait  = MaxWait / 8
	maxContinuedTurns = 16
)

// Class is what a request contends for.
type Class struct {
	Slot slot.ID
	Tag  uint64
}

// These classes have no data of their own. They are never paused or refused, and no slot can fill their limit.
var (
	// Keyless is the class of the commands of a connection, such as PING.
	Keyless = Class{Slot: slot.Count}
	// Wakeup is the class of pushes and of blocked commands that run again.
	Wakeup = Class{Slot: slot.Count + 1}
	// ShardWide is the class of commands without a key that run on the shard, and so can take long.
	ShardWide = Class{Slot: slot.Count + 2}
	// detached counts the requests of Turn.SuspendOutsideClass. It has no tickets.
	detached = Class{Slot: slot.Count + 3}
)

var classesWithoutSlot = [...]Class{Wakeup, Keyless, ShardWide}

func (c Class) hasSlot() bool { return c.Slot < slot.Count }

// Ticket is the position of a Task in the queue. It may be added again once its Turn has begun.
type Ticket struct {
	Task Task

	// continuedTurnCount is the number of further turns that addRest may give the ticket ahead of the flows.
	continuedTurnCount int
	// totalWait is the sum for the turns since the ticket was last queued with new input.
	totalWait time.Duration

	class    Class
	queuedAt time.Duration
	// servedCount is that of the queue at queuedAt.
	servedCount uint64
	// tag is nil unless the ticket has been sorted into the flows.
	tag *flow
	// next follows in the ticket's flow. older and newer link the tickets of all slots.
	next, older, newer *Ticket
}

// flow is the requests of a tag, of a slot, or of all slots. That of a tag has tickets, and the others
// have children. queue.unsorted is a flow outside that tree.
type flow struct {
	key    flowKey
	parent *flow
	// startedCount counts the unfinished requests that were taken from the flow, or joined it at Turn.Suspend.
	startedCount, queuedCount int
	first, last               *Ticket

	// A child is sparse until a request has had to wait behind another of its own. The lists take turns,
	// so a sparse child does not wait for a round of the backlogged ones, and starves none.
	sparse, backlogged flowList
	wasSparseLast      bool
	// isListed is true while the flow is in a list of its parent. It may have nothing to start then.
	isListed bool
	next     *flow
}

type flowKey struct {
	tag   uint64
	slot  uint32
	isTag uint32
}

type flowList struct{ first, last *flow }

func (l *flowList) push(f *flow) {
	if f.isListed, f.next = true, nil; l.first == nil {
		l.first = f
	} else {
		l.last.next = f
	}
	l.last = f
}

// popChild returns the child whose turn it is, or nil.
func (f *flow) popChild() *flow {
	list := &f.backlogged
	if f.wasSparseLast = list.first == nil || f.sparse.first != nil && !f.wasSparseLast; f.wasSparseLast {
		list = &f.sparse
	}
	child := list.first
	if child != nil {
		list.first, child.isListed = child.next, false
	}
	return child
}

func (f *flow) hasListedChildren() bool { return f.sparse.first != nil || f.backlogged.first != nil }

// queue decides which request starts next, and which is refused. It serves the slots in turn, and
// the tags of a slot in turn. It has no clock and is not safe for concurrent use.
type queue struct {
	// maxStartedCount bounds the started requests of all slots.
	maxStartedCount int
	root            flow
	flows           map[flowKey]*flow
	unusedFlows     []*flow
	oldest, newest  *Ticket
	// unsorted has tickets only while the flows have none. A request that starts from it joins them at Turn.Suspend.
	unsorted flow
	// continued is another flow outside the tree. It gets every second turn.
	continued        flow
	wasContinuedLast bool
	// The counts of slots omit the classes without one.
	slotQueuedCount, slotStartedCount int
	// servedCount counts the requests that have started in their turn.
	servedCount uint64
	// isRefusing is set from a refusal until the oldest ticket is younger than MaxWait.
	isRefusing bool
	// peakQueuedCount covers the time for which the oldest ticket has been older than half of MaxWait.
	peakQueuedCount int
	// refusalCount counts the refusals since the last turn of takeBetweenRefusals.
	refusalCount int
	// delayedDebt grows by turnsPerDelayedTurn for each ticket of takeDelayedWithoutSlot, and falls by one in each turn.
	delayedDebt int
}

func newQueue(maxStartedCount int) *queue {
	return &queue{maxStartedCount: maxStartedCount, flows: map[flowKey]*flow{}}
}

func (f *flow) getClass() Class { return Class{slot.ID(f.key.slot), f.key.tag} }

func (q *queue) getFlow(key flowKey, parent *flow) *flow {
	f := q.flows[key]
	if f != nil {
		return f
	}
	if last := len(q.unusedFlows) - 1; last >= 0 {
		f, q.unusedFlows = q.unusedFlows[last], q.unusedFlows[:last]
	} else {
		f = new(flow)
	}
	*f, q.flows[key] = flow{key: key, parent: parent}, f
	return f
}

func (f *flow) pushTicket(t *Ticket) {
	if t.next = nil; f.first == nil {
		f.first = t
	} else {
		f.last.next = t
	}
	f.last = t
}

func (q *queue) getTagFlow(class Class) *flow {
	return q.getFlow(flowKey{class.Tag, uint32(class.Slot), 1}, q.getFlow(flowKey{slot: uint32(class.Slot)}, &q.root))
}

func (q *queue) getQueuedCount() int {
	return q.unsorted.queuedCount + q.continued.queuedCount + q.root.queuedCount
}

// mayHaveStartable is false if takeNext would certainly return nil.
func (q *queue) mayHaveStartable() bool {
	return q.unsorted.first != nil || q.continued.first != nil || q.root.hasListedChildren()
}

// add queues t. The time now never decreases.
func (q *queue) add(t *Ticket, class Class, now time.Duration) {
	t.class, t.queuedAt, t.servedCount, t.tag, t.continuedTurnCount, t.totalWait = class, now, q.servedCount, nil, 0, 0
	q.unsorted.pushTicket(t)
	if q.unsorted.queuedCount++; q.root.queuedCount > 0 || q.unsorted.queuedCount > maxUnrefusedCount {
		q.sortTickets()
	}
}

// addRest is add for the input that the previous turn of t has left.
func (q *queue) addRest(t *Ticket, class Class, now time.Duration) {
	if t.continuedTurnCount == 0 {
		totalWait := t.totalWait
		q.add(t, class, now)
		t.totalWait = totalWait
		return
	}
	t.continuedTurnCount--
	t.class, t.queuedAt, t.servedCount, t.tag = class, now, q.servedCount, nil
	q.continued.pushTicket(t)
	q.continued.queuedCount++
}

// addContinued is addRest for a new ticket whose pipeline has waited for MinContinuedWait.
func (q *queue) addContinued(t *Ticket, class Class, now time.Duration) {
	if q.slotQueuedCount > maxUnrefusedCount {
		t.continuedTurnCount = 1
	}
	q.addRest(t, class, now)
}

// takeContinued passes the continued tickets to the flows while none may start, so that they can be refused.
func (q *queue) takeContinued(now time.Duration, mayStart bool) *Ticket {
	for !mayStart && q.continued.first != nil {
		t := q.continued.popTicket()
		q.add(t, t.class, now)
	}
	if q.wasContinuedLast = q.continued.first != nil && !q.wasContinuedLast; !q.wasContinuedLast {
		return nil
	}
	return q.continued.popTicket()
}

// popTicket applies to a flow outside the tree.
func (f *flow) popTicket() *Ticket {
	t := f.first
	f.first = t.next
	f.queuedCount--
	return t
}

func (q *queue) sortTickets() {
	for q.unsorted.first != nil {
		q.addToFlow(q.unsorted.popTicket())
	}
}

func (q *queue) addToFlow(t *Ticket) {
	class, tag := t.class, q.getTagFlow(t.class)
	t.tag = tag
	tag.pushTicket(t)
	for f := tag; f != nil; f = f.parent {
		if f.queuedCount++; f.parent != nil && !f.isListed {
			f.parent.sparse.push(f)
		}
	}
	if class.hasSlot() {
		if t.older, t.newer = q.newest, nil; q.oldest == nil {
			q.oldest = t
		} else {
			q.newest.newer = t
		}
		q.newest = t
		q.slotQueuedCount++
	}
}

// takeTicket returns the request that a worker must run or refuse next, or nil. A surplus worker only refuses.
func (q *queue) takeTicket(now time.Duration, isPaused, isSurplus bool) (t *Ticket, isRefused bool) {
	if !isSurplus {
		if t = q.takeContinued(now, !isPaused && q.slotStartedCount < q.maxStartedCount); t != nil {
			return t, false
		}
	} else if first := q.continued.first; first != nil && now-first.queuedAt >= MinContinuedWait {
		q.takeContinued(now, false)
	}
	if t, isRefused = q.takeFromFlows(now, isPaused, isSurplus); t == nil && !isSurplus && q.continued.first != nil {
		return q.continued.popTicket(), false
	}
	if t == nil {
		return nil, false
	}
	if t.totalWait += now - t.queuedAt; t.totalWait >= MinContinuedWait && q.slotQueuedCount > maxUnrefusedCount {
		t.totalWait, t.continuedTurnCount = 0, maxContinuedTurns
	}
	return t, isRefused
}

func (q *queue) takeFromFlows(now time.Duration, isPaused, isSurplus bool) (t *Ticket, isRefused bool) {
	if q.delayedDebt = max(q.delayedDebt-1, 0); !isSurplus && q.delayedDebt < maxDelayedBurst*turnsPerDelayedTurn {
		if t = q.takeDelayedWithoutSlot(now); t != nil {
			q.delayedDebt += turnsPerDelayedTurn
		}
	}
	if t == nil && !isSurplus && !isPaused {
		t = q.takeBetweenRefusals()
	}
	if t != nil {
		return t, false
	}
	if t, isRefused = q.takeExpired(now, isPaused || isSurplus); isRefused {
		q.refusalCount++
	} else if t == nil && !isSurplus {
		t = q.takeNext(now, isPaused)
	}
	return t, isRefused
}

// takeDelayedWithoutSlot starts the oldest request without a slot that has waited half of MaxWait. Such requests
// are never refused, and one turn in each round of thousands of slots would not bound their wait.
func (q *queue) takeDelayedWithoutSlot(now time.Duration) *Ticket {
	if q.root.queuedCount == q.slotQueuedCount {
		return nil
	}
	var oldest *flow
	maxQueuedAt := now - MaxWait/2
	for _, class := range classesWithoutSlot {
		if tag := q.flows[flowKey{class.Tag, uint32(class.Slot), 1}]; tag != nil && tag.first != nil && tag.first.queuedAt <= maxQueuedAt && q.mayStart(tag) {
			oldest, maxQueuedAt = tag, tag.first.queuedAt
		}
	}
	if oldest == nil {
		return nil
	}
	return q.startFirst(oldest)
}

// takeBetweenRefusals offers a turn to the next class, because enough connections keep refusals due forever.
// A slot that shares the overload loses that turn, which would only delay the refusals.
func (q *queue) takeBetweenRefusals() *Ticket {
	if !q.isRefusing || q.refusalCount < refusalsPerTurn || q.oldest == nil || q.slotStartedCount >= q.maxStartedCount {
		return nil
	}
	child := q.root.popChild()
	if child == nil {
		return nil
	}
	if child.getClass().hasSlot() && child.queuedCount > q.oldest.tag.parent.queuedCount/shortQueueDivisor {
		q.root.backlogged.push(child)
		return nil
	}
	t := q.takeFromChild(child)
	if t != nil {
		q.refusalCount = 0
	}
	return t
}

// takeExpired starts the oldest request out of turn. If the whole queue is short, only the order of the
// turns has delayed it, and it runs after half of MaxWait. Otherwise it is refused after MaxWait.
func (q *queue) takeExpired(now time.Duration, isPaused bool) (t *Ticket, isRefused bool) {
	if t = q.oldest; t == nil || now-t.queuedAt < MaxWait/2 {
		q.isRefusing, q.peakQueuedCount = false, 0
		return nil, false
	}
	q.peakQueuedCount = max(q.peakQueuedCount, q.slotQueuedCount)
	isShort := uint64(2*q.slotQueuedCount) < q.servedCount-t.servedCount && q.mayStart(t.tag) && q.mayStart(t.tag.parent)
	if isShort && !isPaused {
		return q.startFirst(t.tag), false
	}
	if q.isRefusing = !isShort && now-t.queuedAt >= q.getMaxWait() && (q.isRefusing || q.slotQueuedCount > maxUnrefusedCount); !q.isRefusing {
		return nil, false
	}
	return q.startFirst(t.tag), true
}

// getMaxWait leaves more time for the sockets and routers of thousands of requests.
func (q *queue) getMaxWait() time.Duration {
	return MaxWait - MaxWait/4*time.Duration(min(max(q.peakQueuedCount-longQueueCount, 0), longQueueCount))/longQueueCount
}

// takeNext starts the request whose turn it is, if any may start. While isPaused, none of a slot may.
func (q *queue) takeNext(now time.Duration, isPaused bool) *Ticket {
	// With so few started requests no flow is at its limit.
	if first := q.unsorted.first; first != nil && !isPaused && now-first.queuedAt < maxUnsortedWait && q.root.startedCount < maxStartedPerTag {
		q.servedCount++
		return q.unsorted.popTicket()
	}
	q.sortTickets()
	if !isPaused && q.slotStartedCount < q.maxStartedCount {
		t := q.takeFrom(&q.root)
		if t != nil {
			q.servedCount++
		}
		return t
	}
	for _, class := range classesWithoutSlot {
		if f := q.flows[flowKey{slot: uint32(class.Slot)}]; f != nil && q.mayStart(f) {
			if t := q.takeFrom(f); t != nil {
				return t
			}
		}
	}
	return nil
}

// mayStart limits a slot to as many started requests as remain for all others, and keeps a quarter for
// the slots that have none. So requests that wait for a lock or a cutover leave room for the others.
func (q *queue) mayStart(f *flow) bool {
	switch {
	case !f.getClass().hasSlot():
		return f.startedCount < q.maxStartedCount/2
	case f.key.isTag == 1:
		return f.startedCount < maxStartedPerTag
	default:
		return f.startedCount < max(q.maxStartedCount*3/4-q.slotStartedCount, 1)
	}
}

func (q *queue) takeFrom(parent *flow) *Ticket {
	for child := parent.popChild(); child != nil; child = parent.popChild() {
		if t := q.takeFromChild(child); t != nil {
			return t
		}
	}
	return nil
}

// takeFromChild follows popChild. It leaves a child that is at its limit unlisted, until one of its requests
// finishes or arrives.
func (q *queue) takeFromChild(child *flow) (t *Ticket) {
	switch {
	case !q.mayStart(child):
	case child.first != nil:
		t = q.startFirst(child)
	default:
		t = q.takeFrom(child)
	}
	if t == nil {
		q.deleteIfUnused(child)
	} else if child.queuedCount > 0 {
		child.parent.backlogged.push(child)
	}
	return t
}

func (q *queue) startFirst(tag *flow) *Ticket {
	t := tag.first
	tag.first = t.next
	for f := tag; f != nil; f = f.parent {
		f.queuedCount--
	}
	if q.countStarted(tag); !t.class.hasSlot() {
		return t
	}
	q.slotQueuedCount--
	if t.older == nil {
		q.oldest = t.newer
	} else {
		t.older.newer = t.newer
	}
	if t.newer == nil {
		q.newest = t.older
	} else {
		t.newer.older = t.older
	}
	t.next, t.older, t.newer = nil, nil, nil
	return t
}

// countStarted adds a started request to tag.
func (q *queue) countStarted(tag *flow) {
	for f := tag; f != nil; f = f.parent {
		f.startedCount++
	}
	if tag.getClass().hasSlot() {
		q.slotStartedCount++
	}
}

// finish ends a started request of tag.
func (q *queue) finish(tag *flow) {
	if q.root.startedCount--; tag.getClass().hasSlot() {
		q.slotStartedCount--
	}
	for f := tag; f.parent != nil; f = f.parent {
		if f.startedCount--; !f.isListed && (f.first != nil || f.hasListedChildren()) {
			f.parent.backlogged.push(f)
		}
		q.deleteIfUnused(f)
	}
}

func (q *queue) deleteIfUnused(f *flow) {
	if f.startedCount == 0 && f.queuedCount == 0 && !f.isListed && !f.hasListedChildren() {
		delete(q.flows, f.key)
		if len(q.unusedFlows) < maxUnrefusedCount {
			q.unusedFlows = append(q.unusedFlows, f)
		}
	}
}

// hasQueued reports whether a sorted request of slot id waits.
func (q *queue) hasQueued(id slot.ID) bool {
	f := q.flows[flowKey{slot: uint32(id)}]
	return f != nil && f.queuedCount > 0
}
