package shardservice

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// outboxCheckInterval separates the checks for the outboxes that the sweeper has reported.
	outboxCheckInterval  = 250 * time.Millisecond
	forwardingRetryDelay = 100 * time.Millisecond
	// maxForwardingDelay of one message refuses further ones, unless an outage explains it.
	maxForwardingDelay = 5 * time.Second
)

// outboxQueue lists the slots whose outbound messages this node must have forwarded, also after it has lost the slot or its leadership.
type outboxQueue struct {
	mutex   sync.Mutex
	slots   []slot.ID
	pending map[slot.ID]pendingOutbox
	// isBehind follows each forwarding.
	isBehind atomic.Bool
	added    chan struct{}
}

type pendingOutbox struct {
	// lastID may belong to an operation that was rolled back, and be used again. Only overdueID, which has committed, may be confirmed.
	lastID, overdueID uint64
	addedAt           time.Time
}

func (q *outboxQueue) addOutbox(id slot.ID, added pendingOutbox) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	earlier, isListed := q.pending[id]
	if !isListed {
		q.slots = append(q.slots, id)
	} else if earlier.addedAt.Before(added.addedAt) {
		added.addedAt = earlier.addedAt
	}
	q.pending[id] = pendingOutbox{max(earlier.lastID, added.lastID), max(earlier.overdueID, added.overdueID), added.addedAt}
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// takeOutboxes removes the first slots.
func (q *outboxQueue) takeOutboxes() (positions []outboxPosition, outboxes []pendingOutbox) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.slots), wire.MaxForwardedPositionCount)
	for _, id := range q.slots[:count] {
		outbox := q.pending[id]
		positions, outboxes = append(positions, outboxPosition{id, outbox.lastID}), append(outboxes, outbox)
		delete(q.pending, id)
	}
	q.slots = q.slots[count:]
	return positions, outboxes
}

// NoteOutboundMessage has the messages of slot id forwarded up to lastID. The caller holds the lock of the slot's message log, so
// the forwarding follows its operation.
func (s *Service) NoteOutboundMessage(id slot.ID, lastID uint64) {
	s.outboxes.addOutbox(id, pendingOutbox{lastID: lastID, addedAt: time.Now()})
}

// HasOutboxBacklog reports whether wire.ClusterChannelSlot accepts messages more slowly than this node commits them.
func (s *Service) HasOutboxBacklog() bool { return s.outboxes.isBehind.Load() }

// runOutboxForwarding has one request in flight, so the messages that commit meanwhile share the next.
func (s *Service) runOutboxForwarding() {
	for outageAt := (time.Time{}); ; {
		for id, report := range s.config.Shard().TakeOutboxReports() {
			s.outboxes.addOutbox(id, pendingOutbox{report.LastID, report.OverdueID, time.Now()})
		}
		positions, outboxes := s.outboxes.takeOutboxes()
		start := time.Now()
		isLate := func(outbox pendingOutbox) bool { return start.Sub(outbox.addedAt) >= maxForwardingDelay }
		s.outboxes.isBehind.Store(start.Sub(outageAt) >= maxForwardingDelay && slices.ContainsFunc(outboxes, isLate))
		if len(positions) > 0 {
			hasSucceeded := s.forwardPendingOutboxes(positions, outboxes)
			// A request that meets an outage waits for its end.
			if !hasSucceeded || time.Since(start) >= maxForwardingDelay/2 {
				outageAt = time.Now()
			}
			if !hasSucceeded && clock.Sleep(s.config.Lifetime, forwardingRetryDelay) != nil {
				return
			}
			continue
		}
		select {
		case <-s.outboxes.added:
		case <-time.After(clock.AlignPeriod(outboxCheckInterval)):
		case <-s.config.Lifetime.Done():
			return
		}
	}
}

// forwardPendingOutboxes queues the incomplete outboxes again, and reports whether its request has succeeded.
func (s *Service) forwardPendingOutboxes(positions []outboxPosition, outboxes []pendingOutbox) (hasSucceeded bool) {
	count, err := s.requestForwarding(positions)
	if err != nil {
		s.config.Logger.Debug("cannot forward the messages of scripts", "slot_count", len(positions), "error", err)
		// The first slot may have moved to a shard that is down, and must not delay the others.
		count, positions, outboxes = 0, append(positions[1:], positions[0]), append(outboxes[1:], outboxes[0])
	}
	var overdue []outboxPosition
	for index, outbox := range outboxes {
		switch id := positions[index].Slot; {
		case index >= count:
			s.outboxes.addOutbox(id, outbox)
		case outbox.overdueID != 0:
			overdue = append(overdue, outboxPosition{id, outbox.overdueID})
		}
	}
	s.confirmOutboxes(overdue)
	return err == nil
}
