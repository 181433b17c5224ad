package scheduler

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// MaxWait applies to a request without a timeout. It leaves 100 ms of the 500 in which that must be answered.
	MaxWait = 400 * time.Millisecond
	// From minOvertakenWait on, a request goes first if the turns have let many others overtake it.
	minOvertakenWait = 20 * time.Millisecond
	// A flow gets runTimeQuantum in each round of its parent, which is about the cheapest request. Its debt is at most maxRunTimeDebt.
	runTimeQuantum = 16 * time.Microsecond
	maxRunTimeDebt = 2 * turnDuration
	// minHotQueuedCount requests make their tag hot under overload.
	minHotQueuedCount = 16
	// maxUnrefusedCount requests may exceed their wait limit.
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
	// minContinuedWait in a long queue lets a pipeline continue for up to maxContinuedTurns without queueing again.
	// Otherwise its waits would add up to seconds.
	minContinuedWait  = MaxWait / 8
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
	// Timeout is the time within which the task must start, or 0 if its client has declared none.
	Timeout time.Duration

	// continuedTurnCount is the number of further turns that addRest may give the ticket ahead of the flows.
	continuedTurnCount int
	// totalWait is the sum for the turns since the ticket was last queued with new input.
	totalWait time.Duration

	class    Class
	queuedAt time.Duration
	// servedCount is that of the queue at queuedAt, and tagServedCount that of tag.
	servedCount, tagServedCount uint64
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
	// runTimeDebt is what the flow's requests have run beyond its quanta.
	runTimeDebt time.Duration

	// The remaining fields are for the flow of a tag. stateCounts divides startedCount, except for stateOther.
	stateCounts [stateCount]int
	// isContended is set once a request has waited for the tag's lock. One worker then runs all of them.
	isContended bool
	// isHot gives the tag its own credit.
	isHot bool
	// longCount counts the long commands that have ended, and servedCount all that have started.
	longCount   int
	servedCount uint64
}

// requestState is what a started request does.
type requestState uint8

const (
	stateOther requestState = iota
	stateRunning
	stateAwaitingDisk
	stateAwaitingLock
	stateCount
)

func (s requestState) isBusy() bool { return s == stateRunning || s == stateAwaitingDisk }

// chargeRunTime applies to the flow of a tag, and also charges that of its slot.
func (f *flow) chargeRunTime(duration time.Duration) {
	for ; f.parent != nil; f = f.parent {
		f.runTimeDebt = min(f.runTimeDebt+duration, maxRunTimeDebt)
	}
}

// ageList holds sorted tickets of slots, oldest first.
type ageList struct {
	oldest, newest *Ticket
	// isRefusing is set from a refusal until the oldest ticket is within its limit.
	isRefusing bool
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

// popChild returns the child whose turn it is, or nil. A child with a debt of run time repays that with its turns, as in deficit round robin.
func (f *flow) popChild() *flow {
	for {
		child := f.popListedChild()
		if child == nil {
			return nil
		}
		if child.runTimeDebt -= runTimeQuantum; child.runTimeDebt <= 0 || child.queuedCount == 0 || !f.hasListedChildren() {
			child.runTimeDebt = 0
			return child
		}
		f.backlogged.push(child)
	}
}

func (f *flow) popListedChild() *flow {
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
	// ageLists holds the tickets without a timeout, and then the others.
	ageLists [2]ageList
	// unsorted has tickets only while the flows have none. A request that starts from it joins them at Turn.Suspend.
	unsorted flow
	// continued is another flow outside the tree. It gets every second turn.
	continued        flow
	wasContinuedLast bool
	// The counts of slots omit the classes without one.
	slotQueuedCount, slotStartedCount int
	// servedCount counts the requests that have started in their turn.
	servedCount uint64
	// hotQueuedCount is the part of slotQueuedCount that hot tags have, and lockWaiterCount counts stateAwaitingLock in all flows.
	hotQueuedCount, lockWaiterCount int
	// isOverloaded is set by the loadMonitor.
	isOverloaded bool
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
	t.tag, t.tagServedCount = tag, tag.servedCount
	tag.pushTicket(t)
	for f := tag; f != nil; f = f.parent {
		if f.queuedCount++; f.parent != nil && !f.isListed {
			f.parent.sparse.push(f)
		}
	}
	if class.hasSlot() {
		list := q.getAgeList(t)
		if t.older, t.newer = list.newest, nil; list.oldest == nil {
			list.oldest = t
		} else {
			list.newest.newer = t
		}
		list.newest = t
		if q.slotQueuedCount++; tag.isHot {
			q.hotQueuedCount++
		} else if tag.isHot = q.isOverloaded && tag.queuedCount >= minHotQueuedCount; tag.isHot {
			q.hotQueuedCount += tag.queuedCount
		}
	}
}

func (q *queue) getAgeList(t *Ticket) *ageList { return &q.ageLists[min(t.Timeout, 1)] }

// getOldestWait covers the sorted tickets of slots.
func (q *queue) getOldestWait(now time.Duration) (wait time.Duration) {
	for index := range q.ageLists {
		if oldest := q.ageLists[index].oldest; oldest != nil {
			wait = max(wait, now-oldest.queuedAt)
		}
	}
	return wait
}

// takeTicket returns the request that a worker must run or refuse next, or nil.
func (q *queue) takeTicket(now time.Duration, isPaused bool) (t *Ticket, isRefused bool) {
	if t = q.takeContinued(now, !isPaused && q.slotStartedCount < q.maxStartedCount); t != nil {
		return t, false
	}
	if t, isRefused = q.takeFromFlows(now, isPaused); t == nil && q.continued.first != nil {
		return q.continued.popTicket(), false
	}
	if t == nil {
		return nil, false
	}
	if t.totalWait += now - t.queuedAt; t.totalWait >= minContinuedWait && q.slotQueuedCount > maxUnrefusedCount {
		t.totalWait, t.continuedTurnCount = 0, maxContinuedTurns
	}
	return t, isRefused
}

func (q *queue) takeFromFlows(now time.Duration, isPaused bool) (t *Ticket, isRefused bool) {
	if q.delayedDebt = max(q.delayedDebt-1, 0); q.delayedDebt < maxDelayedBurst*turnsPerDelayedTurn {
		if t = q.takeDelayedWithoutSlot(now); t != nil {
			q.delayedDebt += turnsPerDelayedTurn
		}
	}
	if t == nil && !isPaused {
		t = q.takeBetweenRefusals()
	}
	if t != nil {
		return t, false
	}
	if t, isRefused = q.takeExpired(now, isPaused); isRefused {
		q.refusalCount++
	} else if t == nil {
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
	refusing := &q.ageLists[0]
	if !refusing.isRefusing {
		refusing = &q.ageLists[1]
	}
	if !refusing.isRefusing || q.refusalCount < refusalsPerTurn || refusing.oldest == nil || q.slotStartedCount >= q.maxStartedCount {
		return nil
	}
	child := q.root.popChild()
	if child == nil {
		return nil
	}
	if child.getClass().hasSlot() && child.queuedCount > refusing.oldest.tag.parent.queuedCount/shortQueueDivisor {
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
// turns has delayed it, and it runs after minOvertakenWait. Otherwise it is refused at its limit.
func (q *queue) takeExpired(now time.Duration, isPaused bool) (t *Ticket, isRefused bool) {
	if q.peakQueuedCount = max(q.peakQueuedCount, q.slotQueuedCount); q.getOldestWait(now) < MaxWait/2 {
		q.peakQueuedCount = 0
	}
	for index := range q.ageLists {
		list := &q.ageLists[index]
		if t = list.oldest; t == nil || now-t.queuedAt < minOvertakenWait {
			list.isRefusing = false
			continue
		}
		wait := now - t.queuedAt
		isShort := uint64(2*q.slotQueuedCount) < q.servedCount-t.servedCount && q.mayStart(t.tag) && q.mayStart(t.tag.parent)
		if isShort && !isPaused {
			return q.startFirst(t.tag), false
		}
		// A few requests wait long only for a stalled disk or for one long command, and a refusal would relieve neither.
		isUseful := list.isRefusing || q.slotQueuedCount > maxUnrefusedCount || t.tag.longCount >= minLongQueueLength || t.Timeout > 0 && wait >= t.Timeout
		if list.isRefusing = !isShort && isUseful && wait >= q.getWaitLimit(t.Timeout); list.isRefusing {
			return q.startTicket(t), true
		}
	}
	return nil, false
}

// getWaitLimit returns the wait after which a request with timeout is refused. A burst is served for as long as its clients wait.
func (q *queue) getWaitLimit(timeout time.Duration) time.Duration {
	switch {
	case timeout == 0:
		// The sockets of thousands of requests need more time.
		return MaxWait - MaxWait/4*time.Duration(min(max(q.peakQueuedCount-longQueueCount, 0), longQueueCount))/longQueueCount
	case q.isOverloaded:
		return min(timeout, MaxWait)
	default:
		return timeout
	}
}

// takeNext starts the request whose turn it is, if any may start. While isPaused, none of a slot may.
func (q *queue) takeNext(now time.Duration, isPaused bool) *Ticket {
	// With so few started requests no flow is at its limit.
	if first := q.unsorted.first; first != nil && !isPaused && now-first.queuedAt < maxUnsortedWait && q.root.startedCount < maxStartedPerTag && q.lockWaiterCount == 0 {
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
		// Requests that join the wait for a lock only cost wakeups, unless they can overlap their reads with that of its holder.
		return f.startedCount < maxStartedPerTag && (!f.isContended ||
			f.stateCounts[stateRunning] == 0 && (f.stateCounts[stateAwaitingLock] == 0 || f.stateCounts[stateAwaitingDisk] > 0))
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

func (q *queue) startFirst(tag *flow) *Ticket { return q.startTicket(tag.first) }

// startTicket takes t from its flow. Only tickets of the other ageList can precede it there.
func (q *queue) startTicket(t *Ticket) *Ticket {
	tag, link, previous := t.tag, &t.tag.first, (*Ticket)(nil)
	for *link != t {
		previous, link = *link, &(*link).next
	}
	if *link = t.next; tag.last == t {
		tag.last = previous
	}
	for f := tag; f != nil; f = f.parent {
		f.queuedCount--
	}
	if q.countStarted(tag); !t.class.hasSlot() {
		return t
	}
	if q.slotQueuedCount--; tag.isHot {
		q.hotQueuedCount--
	}
	list := q.getAgeList(t)
	if t.older == nil {
		list.oldest = t.newer
	} else {
		t.older.newer = t.newer
	}
	if t.newer == nil {
		list.newest = t.older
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
		f.startedCount--
		f.relist()
		q.deleteIfUnused(f)
	}
}

// relist follows a change that may let f start a request.
func (f *flow) relist() {
	if !f.isListed && (f.first != nil || f.hasListedChildren()) {
		f.parent.backlogged.push(f)
	}
}

// changeState applies to one started request of tag.
func (q *queue) changeState(tag *flow, previous, next requestState) {
	q.lockWaiterCount -= tag.stateCounts[stateAwaitingLock]
	tag.stateCounts[previous]--
	tag.stateCounts[next]++
	q.lockWaiterCount += tag.stateCounts[stateAwaitingLock]
	if tag.isContended = tag.isContended || next == stateAwaitingLock; tag.isContended && next != stateRunning {
		tag.relist()
		tag.parent.relist()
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
