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

// TakeOverdueOutboxes returns for each slot the last outbound message that delays the rotation of its log, as the sweeper has
// reported since the last call. s may be nil.
func (s *Shard) TakeOverdueOutboxes() map[slot.ID]uint64 {
	lastIDs := map[slot.ID]uint64{}
	if s == nil {
		return lastIDs
	}
	if leader := s.GetLeader(); leader != nil {
		for id, lastID := range leader.overdueOutboxes.Range {
			leader.overdueOutboxes.Delete(id)
			lastIDs[id.(slot.ID)] = lastID.(uint64)
		}
	}
	return lastIDs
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
