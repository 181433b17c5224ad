package shardservice

import (
	"sync"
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
	// oldestAddedAt is that of the forwarding in progress, or zero.
	oldestAddedAt time.Time
	added         chan struct{}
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
		q.slots, earlier.addedAt = append(q.slots, id), added.addedAt
	}
	q.pending[id] = pendingOutbox{max(earlier.lastID, added.lastID), max(earlier.overdueID, added.overdueID), selectEarlier(earlier.addedAt, added.addedAt)}
	select {
	case q.added <- struct{}{}:
	default:
	}
}

func selectEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

// takeOutboxes removes the first slots.
func (q *outboxQueue) takeOutboxes() (positions []outboxPosition, outboxes []pendingOutbox) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.oldestAddedAt = time.Now()
	count := min(len(q.slots), wire.MaxForwardedPositionCount)
	for _, id := range q.slots[:count] {
		outbox := q.pending[id]
		positions, outboxes = append(positions, outboxPosition{id, outbox.lastID}), append(outboxes, outbox)
		q.oldestAddedAt = selectEarlier(q.oldestAddedAt, outbox.addedAt)
		delete(q.pending, id)
	}
	if q.slots = q.slots[count:]; count == 0 {
		q.oldestAddedAt = time.Time{}
	}
	return positions, outboxes
}

// NoteOutboundMessage has the messages of slot id forwarded up to lastID. The caller holds the lock of the slot's message log, so
// the forwarding follows its operation.
func (s *Service) NoteOutboundMessage(id slot.ID, lastID uint64) {
	s.outboxes.addOutbox(id, pendingOutbox{lastID: lastID, addedAt: time.Now()})
}

// HasOutboxBacklog reports whether wire.ClusterChannelSlot accepts messages more slowly than this node commits them.
func (s *Service) HasOutboxBacklog() bool {
	q := &s.outboxes
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.oldestAddedAt.IsZero() && time.Since(q.oldestAddedAt) >= maxForwardingDelay
}

// runOutboxForwarding has one request in flight, so the messages that commit meanwhile share the next.
func (s *Service) runOutboxForwarding() {
	for {
		for id, report := range s.config.Shard().TakeOutboxReports() {
			s.outboxes.addOutbox(id, pendingOutbox{report.LastID, report.OverdueID, time.Now()})
		}
		if positions, outboxes := s.outboxes.takeOutboxes(); len(positions) > 0 {
			if !s.forwardPendingOutboxes(positions, outboxes) && clock.Sleep(s.config.Lifetime, forwardingRetryDelay) != nil {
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
		case err != nil:
			s.outboxes.addOutbox(id, pendingOutbox{outbox.lastID, outbox.overdueID, time.Now()})
		case index >= count:
			s.outboxes.addOutbox(id, outbox)
		case outbox.overdueID != 0:
			overdue = append(overdue, outboxPosition{id, outbox.overdueID})
		}
	}
	s.confirmOutboxes(overdue)
	return err == nil
}
