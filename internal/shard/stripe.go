package shard

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/slotkv/slotkv/internal/storage/effects"
)

const (
	stripeCount = 16
	// recordStripe follows the others, and keeps the effects of the deduplication table in order.
	recordStripe = stripeCount
	// maxUncountedBytes is what a stripe accepts between two updates of its batch's size.
	maxUncountedBytes = 8 << 10
)

// stripe collects a part of the open batch's effects. Each processor prefers one stripe, so most
// writes share no cache line; see journal/write-path.md. The effects of a slot stay in one stripe
// for a batch, and so in order. The order of slots is irrelevant, because an entry is atomic.
type stripe struct {
	mutex   sync.Mutex
	effects effects.Effects
	// countedBytes is the prefix of effects that batch.effectBytes includes.
	countedBytes int
	_            cpu.CacheLinePad
}

type stripeIndex uint8

var (
	stripeAssignmentCount atomic.Uint32
	// localStripes relies on sync.Pool keeping one item for each processor.
	localStripes = sync.Pool{New: func() any { return stripeIndex(stripeAssignmentCount.Add(1) % stripeCount) }}
)

func getLocalStripe() stripeIndex {
	index := localStripes.Get()
	localStripes.Put(index)
	return index.(stripeIndex)
}

func (s *stripe) getUncountedBytes() int { return len(s.effects) - s.countedBytes }

// tryAppend appends effects unless the batch's size must be updated first.
func (s *stripe) tryAppend(effects effects.Effects) (isAppended bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getUncountedBytes()+len(effects) > maxUncountedBytes {
		return false
	}
	s.effects = append(s.effects, effects...)
	return true
}

// appendAndCount appends effects, and returns the bytes that the caller must add to the batch's size.
func (s *stripe) appendAndCount(effects effects.Effects) (byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.effects = append(s.effects, effects...)
	byteCount, s.countedBytes = s.getUncountedBytes(), len(s.effects)
	return byteCount
}
