package shard

import (
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// maxFlushInterval is the longest time between the flushes of two shards that count as one flush of the cluster.
const maxFlushInterval = 5 * time.Minute

// slotHistory lets the commands that cover a shard notice the slots that have left it. It is not stored.
type slotHistory struct {
	mutex        sync.Mutex
	lostAt       map[slot.ID]time.Time
	flushedAt    time.Time
	flushedSlots slot.Set
}

// flushReport describes the last flush that a node has executed. Age is negative if there was none.
type flushReport struct {
	Age   time.Duration `json:"age"`
	Slots slot.Set      `json:"slots"`
}

const lastFlushMethod = transport.Method[api.Empty, flushReport]("shard.last_flush")

func (h *slotHistory) recordLoss(lost slot.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	for id := range lost.All() {
		h.lostAt[id] = now
	}
}

// recordFlush returns the start of the interval that no earlier flush covers, and the slots lost in it.
func (h *slotHistory) recordFlush(flushed slot.Set) (since time.Time, lost slot.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if since = time.Now().Add(-maxFlushInterval); h.flushedAt.After(since) {
		since = h.flushedAt
	}
	for id, lostAt := range h.lostAt {
		if lostAt.After(since) {
			lost.Add(id)
		}
	}
	h.flushedAt, h.flushedSlots = time.Now(), flushed
	return since, lost
}

func (h *slotHistory) reportLastFlush(context.Context, api.Empty) (flushReport, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.flushedAt.IsZero() {
		return flushReport{Age: -1}, nil
	}
	return flushReport{time.Since(h.flushedAt), h.flushedSlots}, nil
}

// HasLostSlot reports whether slot id has moved to another shard, and has not returned.
func (s *Shard) HasLostSlot(id slot.ID) bool {
	if s.OwnsSlot(id) {
		return false
	}
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	return !s.history.lostAt[id].IsZero()
}

// RecordFlush implements command.Host.
func (x *execution) RecordFlush(flushed slot.Set) (missed slot.Set) {
	s := x.leader.shard
	since, lost := s.history.recordFlush(flushed)
	if s.config.LocateOwner == nil || !s.HasClusterVersion(clusterversion.Release040) {
		return missed
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*MaxHold)
	defer cancel()
	// unflushedByPeer holds the slots that a peer's flush in the interval has not covered.
	unflushedByPeer := map[string]*slot.Set{}
	for id := range lost.Subtract(flushed).All() {
		peer := s.config.LocateOwner(id)
		if unflushedByPeer[peer] == nil {
			unflushedByPeer[peer] = new(slot.Set)
			report, err := lastFlushMethod.Call(ctx, s.config.Endpoint, peer, api.Empty{})
			if err != nil || report.Age >= 0 && report.Age < time.Since(since) {
				*unflushedByPeer[peer] = slot.NewFullSet().Subtract(report.Slots)
			}
		}
		if unflushedByPeer[peer].Contains(id) {
			missed.Add(id)
		}
	}
	return missed
}
