// Package messageindex holds the topics to which routers subscribe at a leader, and for each router the positions of the
// message logs that it has yet to read. It holds no message, and its loss loses none: a poll then scans the log.
package messageindex

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// cursorRefreshDelay after a message, the filters that it does not match wake too. So their cursors stay within the retained log.
const cursorRefreshDelay = time.Second

// RecoveryTimeout bounds the wait for the routers whose filters have been lost.
const RecoveryTimeout = time.Second

// Index belongs to one leader term. The zero value is empty.
type Index struct {
	// slots maps a slot.ID to its *slotIndex.
	slots sync.Map
}

// slotIndex has a mutex that also guards its filters.
type slotIndex struct {
	mutex   sync.Mutex
	filters map[FilterID]*Filter
	// topics and patterns, which is a subset, have no entry without a filter.
	topics, patterns map[wire.Topic]*topicEntry
	// backtrackedBytes is the sum over patterns.
	backtrackedBytes int
	// end is that of the log while the slot has a filter.
	end          uint64
	isRefreshDue bool
	// expectedCount, which is valid if isLoaded, includes the filters that have been lost since incompleteSince.
	expectedCount   int64
	isLoaded        bool
	incompleteSince time.Time
}

type topicEntry struct {
	name []byte
	// The counts are the sums over filters.
	subscriberCount, adoptedCount int
	filters                       map[*Filter]*subscription
}

// countSubscribers counts a client once if a router and its predecessor both include it.
func (e *topicEntry) countSubscribers() int {
	count := e.subscriberCount
	if e.adoptedCount == 0 {
		return count
	}
	hasTopic := map[FilterID]bool{}
	for f := range e.filters {
		hasTopic[FilterID{Router: f.id.Router, User: f.id.User}] = true
	}
	for f, subscribed := range e.filters {
		if hasTopic[FilterID{Router: f.predecessor, User: f.id.User}] {
			count -= subscribed.adoptedCount
		}
	}
	return max(count, 0)
}

// lockSlot returns nil if the slot has had no filter.
func (x *Index) lockSlot(id slot.ID) *slotIndex {
	stored, exists := x.slots.Load(id)
	if !exists {
		return nil
	}
	s := stored.(*slotIndex)
	s.mutex.Lock()
	return s
}

// lockLoadedSlot runs under the lock of log.
func (x *Index) lockLoadedSlot(id slot.ID, log keyspace.MessageLog) *slotIndex {
	s := x.lockSlot(id)
	if s == nil {
		x.slots.LoadOrStore(id, &slotIndex{filters: map[FilterID]*Filter{}, topics: map[wire.Topic]*topicEntry{}, patterns: map[wire.Topic]*topicEntry{}})
		s = x.lockSlot(id)
	}
	if s.end = log.End; !s.isLoaded {
		s.expectedCount, s.isLoaded = log.FilterCount, true
	}
	return s
}

// CountFilters returns the next FilterCount of log, and for how long some of them have been missing, or -1.
func (x *Index) CountFilters(id slot.ID, log keyspace.MessageLog) (count int64, missingFor time.Duration) {
	s := x.lockLoadedSlot(id, log)
	defer s.mutex.Unlock()
	if s.incompleteSince.IsZero() {
		s.incompleteSince = time.Now()
	}
	if missingFor = time.Since(s.incompleteSince); int64(len(s.filters)) >= s.expectedCount || missingFor >= RecoveryTimeout {
		s.expectedCount, s.incompleteSince, missingFor = int64(len(s.filters)), time.Time{}, -1
	}
	return s.expectedCount, missingFor
}

// visitTopics calls visit for the channel and for each pattern that matches it.
func (s *slotIndex) visitTopics(kind keyspace.MessageKind, channel string, visit func(*topicEntry)) {
	if kind == keyspace.OutboundMessage {
		return
	}
	if entry := s.topics[wire.Topic{Kind: wire.TopicKind(kind), Name: channel}]; entry != nil {
		visit(entry)
	}
	if kind == keyspace.ClusterMessage && len(s.patterns) > 0 {
		name := []byte(channel)
		for _, entry := range s.patterns {
			if command.MatchGlob(entry.name, name) {
				visit(entry)
			}
		}
	}
}

// AddMessages runs under the lock of the log, once the effects that append messages have joined a batch.
func (x *Index) AddMessages(id slot.ID, messages []keyspace.AppendedMessage) {
	s := x.lockSlot(id)
	if s == nil {
		return
	}
	defer s.mutex.Unlock()
	for _, message := range messages {
		s.end = message.Position
		s.visitTopics(message.Kind, message.Channel, func(entry *topicEntry) {
			for f, subscribed := range entry.filters {
				f.addMatch(match{message.Position, subscribed})
			}
		})
	}
	s.scheduleRefresh()
}

func (s *slotIndex) scheduleRefresh() {
	if s.isRefreshDue || len(s.filters) == 0 {
		return
	}
	s.isRefreshDue = true
	time.AfterFunc(cursorRefreshDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isRefreshDue = false
		for _, f := range s.filters {
			if f.indexedAfter < s.end {
				f.wakePoll()
			}
		}
	})
}

// CloseSlot closes the filters of a slot whose transactions have been aborted.
func (x *Index) CloseSlot(id slot.ID) {
	if s := x.lockSlot(id); s != nil {
		defer s.mutex.Unlock()
		for _, f := range s.filters {
			f.closeLocked()
		}
		s.isLoaded, s.incompleteSince = false, time.Time{}
	}
}

// CountReceivers returns the number of clients' subscriptions that match a message.
func (x *Index) CountReceivers(id slot.ID, kind keyspace.MessageKind, channel []byte) (count int) {
	if s := x.lockSlot(id); s != nil {
		defer s.mutex.Unlock()
		s.visitTopics(kind, string(channel), func(entry *topicEntry) { count += entry.countSubscribers() })
	}
	return count
}

// CountSubscribers returns the number of clients that subscribe to topic itself.
func (x *Index) CountSubscribers(topic wire.Topic) (count int) {
	if s := x.lockSlot(topic.GetSlot()); s != nil {
		defer s.mutex.Unlock()
		if entry := s.topics[topic]; entry != nil {
			return entry.countSubscribers()
		}
	}
	return 0
}

// ListTopics returns the names of the topics of kind that have a subscriber, in any order.
func (x *Index) ListTopics(kind wire.TopicKind) (names []string) {
	for id := range x.slots.Range {
		s := x.lockSlot(id.(slot.ID))
		for topic, entry := range s.topics {
			if topic.Kind == kind && entry.countSubscribers() > 0 {
				names = append(names, topic.Name)
			}
		}
		s.mutex.Unlock()
	}
	return names
}
