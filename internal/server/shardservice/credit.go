package shardservice

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// byteCreditInterval is the time for which a stream's data may queue on a full link.
const byteCreditInterval = 100 * time.Millisecond

// streamCredit holds what the wire.Admission of a stream's replies depends on.
type streamCredit struct {
	// budgetBytes is the stream's part of the callBudget.
	budgetBytes atomic.Int64

	mutex sync.Mutex
	// openCount counts the queued calls with commands until their reply. openCountByTag has only those that arrived under overload.
	openCount      int
	openCountByTag map[uint64]int
	// hotTags holds the tags of openCountByTag that have had a credit of their own, and hotOpenCount is their sum.
	hotTags      map[uint64]struct{}
	hotOpenCount int
	// inputBytes has arrived in the byteCreditInterval with the number intervalIndex, and previousInputBytes in the one before.
	intervalIndex                  int64
	inputBytes, previousInputBytes int
}

// callCredit is the part of one call in its streamCredit.
type callCredit struct {
	isCounted, hasTag bool
	tag               uint64
	// These are from its turn.
	tagPercent int
	queueWait  time.Duration
}

func (s *streamCredit) recordInput(byteCount int, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceInterval(now)
	s.inputBytes += byteCount
}

func (s *streamCredit) advanceInterval(now time.Duration) {
	switch index := int64(now / byteCreditInterval); {
	case index == s.intervalIndex+1:
		s.intervalIndex, s.previousInputBytes, s.inputBytes = index, s.inputBytes, 0
	case index > s.intervalIndex:
		s.intervalIndex, s.previousInputBytes, s.inputBytes = index, 0, 0
	}
}

// computeByteCredit returns what the stream delivers in byteCreditInterval and in latency, which is that of the node itself.
func (s *streamCredit) computeByteCredit(latency, now time.Duration) int {
	s.advanceInterval(now)
	remainingShare := 1 - float64(now%byteCreditInterval)/float64(byteCreditInterval)
	recentBytes := float64(s.inputBytes) + float64(s.previousInputBytes)*remainingShare
	return wire.InitialByteCredit + int(recentBytes*(1+float64(min(latency, wire.CreditLifetime))/float64(byteCreditInterval)))
}

func (s *streamCredit) addCall(call *callCredit, tag uint64, isOverloaded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	call.isCounted, call.hasTag, call.tag = true, isOverloaded, tag
	if s.openCount++; !isOverloaded {
		return
	}
	if s.openCountByTag == nil {
		s.openCountByTag, s.hotTags = map[uint64]int{}, map[uint64]struct{}{}
	}
	s.openCountByTag[tag]++
	if _, isHot := s.hotTags[tag]; isHot {
		s.hotOpenCount++
	}
}

// finishCall returns the credits in requests for the reply to call. creditPercent is that of the scheduler. The caller holds the mutex.
func (s *streamCredit) finishCall(call *callCredit, creditPercent int) (requestCredit, tagCredit int) {
	_, isHot := s.hotTags[call.tag]
	if call.hasTag && call.tagPercent > 0 {
		if tagCredit = scaleCredit(s.openCountByTag[call.tag], call.tagPercent); !isHot {
			s.hotTags[call.tag], isHot = struct{}{}, true
			s.hotOpenCount += s.openCountByTag[call.tag]
		}
	}
	if creditPercent > 0 {
		requestCredit = scaleCredit(s.openCount-s.hotOpenCount, creditPercent)
	}
	if call.isCounted {
		s.openCount--
	}
	if call.hasTag {
		if isHot {
			s.hotOpenCount--
		}
		if s.openCountByTag[call.tag]--; s.openCountByTag[call.tag] == 0 {
			delete(s.openCountByTag, call.tag)
			delete(s.hotTags, call.tag)
		}
	}
	*call = callCredit{}
	return requestCredit, tagCredit
}

// scaleCredit adds one call for each stream, so the shares of the streams converge.
func scaleCredit(openCount, percent int) int { return openCount*percent/100 + 1 }

func (c *call) countOpenCall(tag uint64) {
	c.stream.credit.addCall(&c.credit, tag, c.stream.service.config.Scheduler.GetCreditPercent() > 0)
}

// finishAdmission precedes the call's reply.
func (c *call) finishAdmission() wire.Admission {
	service, credit := c.stream.service, &c.stream.credit
	admission, now := wire.Admission{QueueDelay: service.config.Scheduler.GetQueueDelay()}, time.Since(service.epoch)
	admission.HasBusyCores = service.config.Scheduler.HasBusyCores()
	// One slot may have half of the free memory, and each stream may grow by its share of that.
	memoryBytes := int(credit.budgetBytes.Load() + service.callBudget.freeBytes.Load()/int64(2*max(service.states.countStreams(), 1)))
	credit.mutex.Lock()
	defer credit.mutex.Unlock()
	admission.ByteCredit = min(credit.computeByteCredit(max(now-c.arrival.Sub(service.epoch)-c.credit.queueWait, 0), now), max(memoryBytes, wire.MaxChunkBytes))
	admission.RequestCredit, admission.TagCredit = credit.finishCall(&c.credit, service.config.Scheduler.GetCreditPercent())
	return admission
}
