package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// slotHistory lets the commands that cover a shard notice the slots that have left it. It is not stored.
type slotHistory struct {
	mutex  sync.Mutex
	lostAt map[slot.ID]time.Time
	// lastFlushAt is the time of this replica's last flush, or nil.
	lastFlushAt atomic.Pointer[time.Time]
	// completeFlushAt is the time of this replica's last flush that has left no missed slot to report, or nil.
	completeFlushAt atomic.Pointer[time.Time]
	// The last reportCount flushes have missed reportedSlots, and the last of them ended at reportedAt.
	reportedSlots slot.Set
	reportedAt    time.Time
	reportCount   int
	// finalReportSlots were reported for the last time at finalReportAt.
	finalReportSlots slot.Set
	finalReportAt    time.Time
}

// getFinalReportAfter returns the slots that a flush must still report because it arrived before their final report.
func (h *slotHistory) getFinalReportAfter(arrival time.Time) (missed slot.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if arrival.Before(h.finalReportAt) {
		return h.finalReportSlots
	}
	return missed
}

// recordMissedSlots returns the number of consecutive flushes that have missed all of missed.
// The count restarts after maxMissedSlotReports. A flush whose arrival precedes the last report cannot be its retry, and counts as 0.
func (h *slotHistory) recordMissedSlots(missed slot.Set, arrival time.Time) (reportCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if arrival.Before(h.reportedAt) {
		return 0
	}
	if h.reportCount == maxMissedSlotReports || !h.reportedSlots.ContainsAll(missed) {
		h.reportCount = 0
	}
	h.reportedSlots, h.reportedAt = missed, time.Now()
	h.reportCount++
	if h.reportCount == maxMissedSlotReports && !missed.IsEmpty() {
		h.finalReportSlots, h.finalReportAt = missed, h.reportedAt
	}
	return h.reportCount
}

func (h *slotHistory) recordLoss(lost slot.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	for id := range lost.All() {
		h.lostAt[id] = now
	}
}

func (h *slotHistory) findLostSlots(since time.Time) (lost slot.Set) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for id, lostAt := range h.lostAt {
		if lostAt.After(since) {
			lost.Add(id)
		}
	}
	return lost
}

// HasLostSlot reports whether this replica has applied the loss of slot id after since.
func (s *Shard) HasLostSlot(id slot.ID, since time.Time) bool {
	s.history.mutex.Lock()
	defer s.history.mutex.Unlock()
	return s.history.lostAt[id].After(since)
}

// FindMovedScanSlot returns the slot of a SCAN of one hash tag that began before the slot left this shard, or nil.
func (s *Shard) FindMovedScanSlot(definition *command.Command, arguments [][]byte) *slot.ID {
	if id, isStarted := command.FindTagScanSlot(definition, arguments); isStarted && !s.OwnsSlot(id) {
		return new(id)
	}
	return nil
}
