package shard

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/shard/messageindex"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// GetMessageIndex returns the subscriptions of routers, which are none unless this replica leads. s may be nil.
func (s *Shard) GetMessageIndex() *messageindex.Index {
	if s != nil {
		if leader := s.GetLeader(); leader != nil {
			return &leader.messageIndex
		}
	}
	return new(messageindex.Index)
}

// OutboxReport describes the outbound messages of a slot, as the sweeper has found them.
type OutboxReport struct {
	// LastID is that of the last message, which an earlier leader or owner may have left. OverdueID, if not 0, delays the rotation of the log.
	LastID, OverdueID uint64
}

// reportOutbox follows the sweep of slot id. It reports the messages that it has seen before only once they are overdue.
func (s *sweeper) reportOutbox(id slot.ID) {
	if s.LastOutboxID == 0 && s.OverdueOutboxID == 0 {
		delete(s.reportedOutboxIDs, id)
	} else if s.OverdueOutboxID != 0 || s.LastOutboxID != s.reportedOutboxIDs[id] {
		s.reportedOutboxIDs[id] = s.LastOutboxID
		s.leader.outboxReports.Store(id, OutboxReport{max(s.LastOutboxID, s.OverdueOutboxID), s.OverdueOutboxID})
	}
}

// TakeOutboxReports returns the reports since the last call. s may be nil.
func (s *Shard) TakeOutboxReports() map[slot.ID]OutboxReport {
	reports := map[slot.ID]OutboxReport{}
	if s == nil {
		return reports
	}
	if leader := s.GetLeader(); leader != nil {
		for id := range leader.outboxReports.Range {
			if report, exists := leader.outboxReports.LoadAndDelete(id); exists {
				reports[id.(slot.ID)] = report.(OutboxReport)
			}
		}
	}
	return reports
}

// UpdateMessageFilter is messageindex.Index.UpdateFilter for Request.Run. The filter closes at the loss of the slot or of leadership.
func UpdateMessageFilter(c *command.Context, owner *messageindex.Owner, poll *wire.Poll, log keyspace.MessageLog) (*messageindex.Filter, []wire.TopicError) {
	x := c.Host.(*execution)
	filter, refused := x.leader.messageIndex.UpdateFilter(x.request.Slot, owner, poll, log)
	x.storeFilterCount(c, log)
	return filter, refused
}

// AwaitsSubscriptions reports whether routers have lost their filters less than timeout ago, so that counts of subscribers would be too low.
// It is for Request.Run.
func AwaitsSubscriptions(c *command.Context, timeout time.Duration) bool {
	if !c.HasMessageLog() {
		return false
	}
	missingFor := c.Host.(*execution).storeFilterCount(c, c.OpenMessageLog())
	return missingFor >= 0 && missingFor < timeout
}

func (x *execution) storeFilterCount(c *command.Context, log keyspace.MessageLog) (missingFor time.Duration) {
	count, missingFor := x.leader.messageIndex.CountFilters(x.request.Slot, log)
	// The loss of the slot or of leadership may already have closed the earlier filters.
	if x.IsAborted() || x.leader.hasEnded() {
		x.leader.messageIndex.CloseSlot(x.request.Slot)
	}
	c.SetFilterCount(log, count)
	return missingFor
}
