package messageindex

import (
	"context"
	"fmt"
	"slices"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// maxMatchCount bounds the index of a filter whose router is behind, which then scans the log.
	maxMatchCount = 4096
	// maxBacktrackedBytes bounds the work of matching one message, which is up to that times the size of its channel.
	maxBacktrackedBytes = 64 << 10
	// These estimate a filter with its waiting poll and maxUnchargedMatchCount matches, and each of its topics.
	filterOverheadBytes, topicOverheadBytes = 2 << 10, 512
	maxUnchargedMatchCount                  = 16
	// matchBytes includes the unused capacity of Filter.matches.
	matchBytes = 32
	// maxAdoptedExcessPercent above the limit of memory holds the topics that both routers of a handover have.
	maxAdoptedExcessPercent = 100
)

var errMemory = outcome.NewRefusal(outcome.Memory).WithDetailf("the memory for watched keys and subscriptions is exhausted")

var errPatternCost = outcome.NewFailure(fmt.Sprintf(
	"ERR the subscribed patterns with a wildcard after their first '*' would exceed the limit of %d bytes after it", maxBacktrackedBytes))

// FilterID is unique in a slot.
type FilterID struct {
	Router wire.RouterID
	User   string
	Number uint64
}

// Owner is the origin of a filter.
type Owner struct {
	ID     FilterID
	Memory *membudget.Budget
	// ExcessMemory pays for the adopted topics that do not fit Memory.
	ExcessMemory *membudget.Budget
	// The end of any of Lifetimes closes the filter.
	Lifetimes []context.Context
}

// Filter is the set of topics that the clients of one user of one router subscribe to in one slot.
type Filter struct {
	slot    *slotIndex
	id      FilterID
	version uint64
	// predecessor is that of wire.Poll.
	predecessor wire.RouterID
	// topics is nil once the filter is closed.
	topics map[wire.Topic]*subscription
	// matches lists all positions after indexedAfter whose message has matched a topic, in ascending order.
	matches      []match
	indexedAfter uint64
	// chargedMatchCount matches are part of memory.
	chargedMatchCount int
	// wake is set while a poll waits.
	wake   func()
	memory membudget.Reservation
	// excessMemory is the part of memory that has been admitted above its limit.
	excessMemory membudget.Reservation
	stopWatches  []func() bool
}

type subscription struct {
	// The counts are those of wire.TopicCount.
	subscriberCount, adoptedCount int
	// indexedAfter is the last position that may have matched the topic and is not in Filter.matches, apart from those that the router has.
	indexedAfter uint64
}

type match struct {
	position   uint64
	subscribed *subscription
}

// UpdateFilter applies the topics of poll to the filter of owner, under the lock of log. It may be repeated. It returns nil if this
// leader lacks the version on which poll is based.
func (x *Index) UpdateFilter(id slot.ID, owner *Owner, poll *wire.Poll, log keyspace.MessageLog) (f *Filter, refused []wire.TopicError) {
	s := x.lockLoadedSlot(id, log)
	defer s.mutex.Unlock()
	f = s.filters[owner.ID]
	existed := f != nil
	switch {
	case f != nil && f.version > poll.Version, poll.BaseVersion != 0 && (f == nil || f.version < poll.BaseVersion):
		return nil, nil
	case poll.BaseVersion == 0:
		if f != nil {
			f.closeLocked()
		}
		f = s.openFilter(owner)
		f.predecessor = poll.Predecessor
	}
	f.version = poll.Version
	for _, change := range poll.Topics {
		if err := f.setCounts(change); err.Kind != 0 {
			refused = append(refused, wire.TopicError{Topic: change.Topic, Err: err})
		}
	}
	if f.releaseExcess(); len(f.topics) == 0 {
		if f.closeLocked(); existed {
			s.expectedCount--
		}
	} else if !existed && !poll.IsRenewal {
		s.expectedCount++ // It must not stand in for a lost filter.
	}
	return f, refused
}

func (s *slotIndex) openFilter(owner *Owner) *Filter {
	f := &Filter{slot: s, id: owner.ID, topics: map[wire.Topic]*subscription{}, indexedAfter: s.end, memory: membudget.Reservation{Budget: owner.Memory}}
	f.memory.Grow(filterOverheadBytes)
	f.excessMemory.Budget = owner.ExcessMemory
	for _, lifetime := range owner.Lifetimes {
		f.stopWatches = append(f.stopWatches, context.AfterFunc(lifetime, f.Close))
	}
	s.filters[f.id] = f
	return f
}

func countBacktrackedBytes(topic wire.Topic) int {
	if topic.Kind != wire.ChannelPattern {
		return 0
	}
	return command.CountBacktrackedBytes([]byte(topic.Name))
}

// setCounts can fail only for a further topic.
func (f *Filter) setCounts(counts wire.TopicCount) outcome.Error {
	topic, isRemoval := counts.Topic, counts.IsRemoval()
	s, subscribed, byteCount := f.slot, f.topics[topic], topicOverheadBytes+2*len(topic.Name)
	entry, backtrackedBytes := s.topics[topic], countBacktrackedBytes(topic)
	switch {
	case subscribed != nil:
	case isRemoval:
		return outcome.Error{}
	case entry == nil && s.backtrackedBytes+backtrackedBytes > maxBacktrackedBytes:
		return errPatternCost
	case !f.memory.TryGrow(byteCount) && (counts.AdoptedCount == 0 || !f.reserveExcess(byteCount)):
		return errMemory
	}
	if entry == nil {
		s.backtrackedBytes += backtrackedBytes
		entry = &topicEntry{filters: map[*Filter]*subscription{}}
		if s.topics[topic] = entry; topic.Kind == wire.ChannelPattern {
			entry.name, s.patterns[topic] = []byte(topic.Name), entry
		}
	}
	if subscribed == nil {
		subscribed = &subscription{indexedAfter: s.end}
		f.topics[topic], entry.filters[f] = subscribed, subscribed
	}
	entry.subscriberCount += counts.SubscriberCount - subscribed.subscriberCount
	entry.adoptedCount += counts.AdoptedCount - subscribed.adoptedCount
	if subscribed.subscriberCount, subscribed.adoptedCount = counts.SubscriberCount, counts.AdoptedCount; isRemoval {
		f.memory.Grow(-byteCount)
		delete(f.topics, topic)
		delete(entry.filters, f)
	}
	if len(entry.filters) == 0 {
		delete(s.topics, topic)
		delete(s.patterns, topic)
		s.backtrackedBytes -= backtrackedBytes
	}
	return outcome.Error{}
}

// reserveExcess admits an adopted topic above the limit of f.memory. Any user can claim an adoption, so another budget pays for it.
func (f *Filter) reserveExcess(byteCount int) (isReserved bool) {
	excessBytes := byteCount
	if len(f.topics) == 0 {
		excessBytes += filterOverheadBytes
	}
	if isReserved = !f.memory.Budget.IsExceededBy(maxAdoptedExcessPercent) && f.excessMemory.TryGrow(excessBytes); isReserved {
		f.memory.Grow(byteCount)
	}
	return isReserved
}

// releaseExcess follows the removal of topics, or of the predecessor's filter.
func (f *Filter) releaseExcess() {
	keptBytes := min(f.excessMemory.GetBytes(), f.memory.GetBytes())
	if !f.memory.Budget.IsExceeded() {
		keptBytes = 0
	}
	if keptBytes < f.excessMemory.GetBytes() {
		f.excessMemory.Grow(keptBytes - f.excessMemory.GetBytes())
	}
}

// Close removes the filter, and wakes its poll.
func (f *Filter) Close() {
	f.slot.mutex.Lock()
	defer f.slot.mutex.Unlock()
	f.closeLocked()
}

func (f *Filter) closeLocked() {
	if f.topics == nil {
		return
	}
	for topic := range f.topics {
		_ = f.setCounts(wire.TopicCount{Topic: topic}) // A removal cannot fail.
	}
	for _, stopWatch := range f.stopWatches {
		stopWatch()
	}
	delete(f.slot.filters, f.id)
	f.topics, f.matches, f.chargedMatchCount = nil, nil, 0
	f.memory.Release()
	f.releaseExcess()
	f.wakePoll()
}

func (f *Filter) wakePoll() {
	if f.wake != nil {
		f.wake()
		f.wake = nil
	}
}

// addMatch drops the older half of the matches at maxMatchCount, or if more would use memory that subscriptions and watches may need.
func (f *Filter) addMatch(added match) {
	needsMemory := len(f.matches) == maxUnchargedMatchCount+f.chargedMatchCount
	if len(f.matches) == maxMatchCount || needsMemory && f.memory.Budget.IsUnderPressure() {
		droppedCount := len(f.matches) / 2
		for _, dropped := range f.matches[:droppedCount] {
			f.indexedAfter, dropped.subscribed.indexedAfter = dropped.position, dropped.position
		}
		f.matches = slices.Delete(f.matches, 0, droppedCount)
	} else if needsMemory {
		f.memory.Grow(matchBytes)
		f.chargedMatchCount++
	}
	f.matches = append(f.matches, added)
	f.wakePoll()
}

// dropDeliveredMatches follows a poll with cursor.
func (f *Filter) dropDeliveredMatches(cursor uint64) {
	f.indexedAfter = max(f.indexedAfter, cursor)
	if f.matches = slices.DeleteFunc(f.matches, func(m match) bool { return m.position <= cursor }); len(f.matches) <= maxUnchargedMatchCount {
		f.memory.Grow(-f.chargedMatchCount * matchBytes)
		f.matches, f.chargedMatchCount = append([]match(nil), f.matches...), 0
	}
}

// WaitForMessages reports whether poll has nothing to do yet. If so it calls onWait, and later wake, both of which must not block.
func (x *Index) WaitForMessages(id slot.ID, filterID FilterID, poll *wire.Poll, onWait, wake func()) (isWaiting bool) {
	s := x.lockSlot(id)
	if s == nil {
		return false
	}
	defer s.mutex.Unlock()
	f := s.filters[filterID]
	if f == nil || f.version != poll.Version || poll.BaseVersion != poll.Version || poll.Cursor < f.indexedAfter || poll.Cursor > s.end {
		return false
	}
	if f.dropDeliveredMatches(poll.Cursor); len(f.matches) > 0 {
		return false
	}
	if poll.Cursor < s.end {
		s.scheduleRefresh()
	}
	f.wakePoll()
	f.wake = wake
	onWait()
	return true
}

// ListLostTopics returns the topics that may have matched a message after cursor that log does not hold.
func (f *Filter) ListLostTopics(cursor uint64, log keyspace.MessageLog) (topics []wire.Topic) {
	if log.Start <= cursor && cursor <= log.End {
		return nil
	}
	f.slot.mutex.Lock()
	defer f.slot.mutex.Unlock()
	hasLostMatch := map[*subscription]bool{}
	for _, m := range f.matches {
		if cursor < m.position && m.position <= log.Start {
			hasLostMatch[m.subscribed] = true
		}
	}
	for topic, subscribed := range f.topics {
		if cursor > log.End || cursor < subscribed.indexedAfter || hasLostMatch[subscribed] {
			topics = append(topics, topic)
		}
	}
	return topics
}

// ListPositions returns up to maxCount positions after cursor, in ascending order. No other up to through holds a matching message.
func (f *Filter) ListPositions(cursor uint64, log keyspace.MessageLog, maxCount int) (positions []uint64, through uint64) {
	f.slot.mutex.Lock()
	defer f.slot.mutex.Unlock()
	f.dropDeliveredMatches(cursor)
	for through = cursor; through < f.indexedAfter && len(positions) < maxCount; {
		through++
		positions = append(positions, through)
	}
	for _, m := range f.matches {
		if m.position > through && len(positions) < maxCount {
			positions, through = append(positions, m.position), m.position
		}
	}
	if len(positions) < maxCount {
		through = log.End
	}
	return positions, through
}

// Matches reports whether the filter has a topic of the message.
func (f *Filter) Matches(message *keyspace.Message) (isMatch bool) {
	f.slot.mutex.Lock()
	defer f.slot.mutex.Unlock()
	f.slot.visitTopics(message.Kind, string(message.Channel), func(entry *topicEntry) { isMatch = isMatch || entry.filters[f] != nil })
	return isMatch
}

// IsClosed reports whether the filter's other methods may have missed a message.
func (f *Filter) IsClosed() bool {
	f.slot.mutex.Lock()
	defer f.slot.mutex.Unlock()
	return f.topics == nil
}
