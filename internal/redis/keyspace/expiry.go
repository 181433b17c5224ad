package keyspace

import "encoding/binary"

// Sweep runs pending cleanups, and deletes up to maxKeys expired keys or hash
// fields. It returns when to call it again, or 0 if nothing is pending.
func (t *Transaction) Sweep(maxKeys int) (nextMillis int64) {
	if t.IsRestoring() {
		return 0
	}
	// A new leader sweeps every slot, so the common cases open no iterator.
	if t.getCounter(versionKey) != 0 {
		t.runCleanups(maxKeys)
	}
	// The horizon is set while the index may hold an entry that setSweepTime has left.
	if t.CountKeys() == 0 && t.getCounter(horizonKey) == 0 {
		return t.SweepAtMillis
	}
	// Starting at the horizon skips the tombstones of earlier sweeps.
	_, upper := getPrefixBounds(expiryPrefix)
	index := NewScanner(appendExpiryKey(nil, int64(t.getCounter(horizonKey)), nil), upper)
	budget := maxKeys
	for index.Next(t.Txn) {
		sweepAtMillis := int64(binary.BigEndian.Uint64(index.Key()[1:]))
		if sweepAtMillis > t.NowMillis || budget <= 0 || t.isCleanupLimitReached() {
			nextMillis = sweepAtMillis
			break
		}
		budget -= 1 + t.sweepKey(index.Key(), sweepAtMillis, budget)
		if _, isKept := t.Txn.Get(index.Key()); isKept {
			nextMillis = sweepAtMillis
			break
		}
	}
	nextMillis = chooseEarlier(nextMillis, t.SweepAtMillis)
	if budget < maxKeys {
		t.putCounter(horizonKey, uint64(chooseEarlier(nextMillis, t.NowMillis)))
	}
	return nextMillis
}

// sweepKey deletes what has expired of the key that indexKey names, and indexes the rest again. With
// long names that takes several calls, of which all but the last keep indexKey.
func (t *Transaction) sweepKey(indexKey []byte, sweepAtMillis int64, maxFields int) (deletedFieldCount int) {
	writtenBytes := len(t.Txn.GetEffects())
	record := t.Lookup(indexKey[expiryKeyHeaderLength:])
	if record.stored.sweepAtMillis != sweepAtMillis {
		// Unless Lookup has just deleted the key, indexKey is one that setSweepTime has left.
		if len(t.Txn.GetEffects()) == writtenBytes {
			t.Txn.Delete(indexKey)
		}
		return 0
	}
	if record.Type == TypeHash {
		memberMap := t.NewMemberMap(record, TypeHash)
		deletedFieldCount = memberMap.deleteExpiredFields(maxFields)
		record = memberMap.Record
	}
	if record.Exists() && !t.isCleanupLimitReached() {
		t.setSweepTime(&record, 0)
		t.putRecord(&record)
	}
	return deletedFieldCount
}

// computeSweepTime returns the first millisecond at which a part of the value
// has expired, or 0.
func (r *Record) computeSweepTime() int64 {
	expireAtMillis := r.ExpireAtMillis
	if r.Type == TypeHash {
		expireAtMillis = chooseEarlier(expireAtMillis, int64(r.getMetadata()))
	}
	if expireAtMillis == 0 {
		return 0
	}
	return max(expireAtMillis, expireAtMillis+1) // saturates
}

// setSweepTime moves the record's expiry index entry; 0 removes it. The caller
// then stores or deletes the record.
func (t *Transaction) setSweepTime(record *Record, sweepAtMillis int64) {
	switch indexedMillis := record.stored.sweepAtMillis; {
	case indexedMillis == 0:
	case indexedMillis <= t.NowMillis && len(t.Txn.GetEffects())+3*len(record.Key) > MaxEffectBytes:
		// The old entry, a new one and the record would not fit one log entry. Sweep deletes the old one.
		t.putCounter(horizonKey, max(t.getCounter(horizonKey), 1))
		t.requestSweep(indexedMillis)
	default:
		t.keyBuffer = appendExpiryKey(t.keyBuffer[:0], indexedMillis, record.Key)
		t.Txn.Delete(t.keyBuffer)
	}
	if sweepAtMillis != 0 {
		t.keyBuffer = appendExpiryKey(t.keyBuffer[:0], sweepAtMillis, record.Key)
		t.Txn.Put(t.keyBuffer, nil)
		t.requestSweep(sweepAtMillis)
		if uint64(sweepAtMillis) < t.getCounter(horizonKey) {
			t.putCounter(horizonKey, uint64(sweepAtMillis))
		}
	}
	record.stored.sweepAtMillis = sweepAtMillis
}

func (t *Transaction) requestSweep(atMillis int64) {
	t.SweepAtMillis = chooseEarlier(t.SweepAtMillis, atMillis)
}

// chooseEarlier returns the earlier of two times, of which 0 means never.
func chooseEarlier(firstMillis, secondMillis int64) int64 {
	if firstMillis == 0 || secondMillis == 0 {
		return max(firstMillis, secondMillis)
	}
	return min(firstMillis, secondMillis)
}
