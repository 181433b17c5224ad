package storage

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/storage/effects"
	"github.com/slotkv/slotkv/internal/storage/prefetch"
	"github.com/slotkv/slotkv/internal/storage/records"
)

const (
	// comparisonsPerStep is the number of skipped records that take as long as a read.
	comparisonsPerStep = 4
	// maxComparedBytes bounds the work under the slot's mutex.
	maxComparedBytes = 16 << 10
)

// SkipOtherValues moves forward over entries whose value is not target, and returns their number. It stays at the last of them.
// It may stop early, and passes only dirty records, which it compares without a copy. Value is then undefined until the next move.
func (it *Iterator) SkipOtherValues(target []byte) (skippedCount int) {
	if !it.isValid || !it.isForward || !it.hasExclusiveRange || it.current == nil || it.txn == nil || it.txn.revision != it.txnRevision {
		return 0
	}
	if cursor, isLayer := it.current.cursor.(*layerCursor); isLayer {
		if skippedCount = cursor.skipOtherValues(target, it.exclusiveEnd); skippedCount > 0 {
			it.current.key, it.value = cursor.current.GetKey(), nil
			it.key = append(it.key[:0], it.current.key...)
			it.finishRead()
			it.txn.CountSteps(skippedCount / comparisonsPerStep)
		}
	}
	return skippedCount
}

// skipOtherValues steps over the live records of the read-ahead whose value is not target, if all of it is below end.
func (c *layerCursor) skipOtherValues(target, end []byte) (count int) {
	following := c.readAhead[c.readAheadIndex:]
	following = following[:min(len(following), maxComparedBytes/(len(target)+1))]
	if len(following) == 0 || !c.isReadingForward {
		return 0
	}
	lastKey, tombstones := c.arena.GetRecord(records.Address(following[len(following)-1])).GetKey(), c.captured.tombstones
	if !effects.IsBelowUpper(lastKey, end) {
		return 0
	} else if next := tombstones.Search(c.current.GetKey()); next == len(tombstones) || bytes.Compare(lastKey, tombstones[next].Lower) < 0 {
		tombstones = nil // None overlaps following.
	}
	c.slotMutex.Lock()
	defer c.slotMutex.Unlock()
	for ; count < len(following); count++ {
		if ahead := count + PrefetchGroupLength; ahead < len(following) {
			prefetch.LoadBytes(c.arena.GetRecordPrefix(records.Address(following[ahead]), keyPrefetchBytes))
		}
		r := c.arena.GetRecord(records.Address(following[count]))
		if !r.IsLive(tombstones) || bytes.Equal(r.GetValue(), target) {
			break
		}
		c.current = r
	}
	c.readAheadIndex, c.copyIndex, c.stepCount = c.readAheadIndex+count, c.copyIndex+count, c.stepCount+count
	return count
}
