package keyspace

// sweepKey deletes what has expired of the key that indexKey names, and indexes the rest again. With
// long names that takes several calls, of which all but the last keep indexKey.
func (t *Transaction) sweepKey(indexKey []byte, maxFields int) (deletedFieldCount int) {
	writtenBytes := len(t.Txn.GetEffects())
	record := t.Lookup(indexKey[expiryKeyHeaderLength:])
	if record.stored.sweepAtMillis != getSweepTime(indexKey) {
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
		t.RewrittenKeys = append(t.RewrittenKeys, record.Key)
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
		t.changes.horizonMillis = 1
		t.requestSweep(indexedMillis)
	default:
		t.keyBuffer = appendExpiryKey(t.keyBuffer[:0], indexedMillis, record.Key)
		t.Txn.Delete(t.keyBuffer)
	}
	if sweepAtMillis != 0 {
		t.keyBuffer = appendExpiryKey(t.keyBuffer[:0], sweepAtMillis, record.Key)
		t.Txn.Put(t.keyBuffer, nil)
		t.requestSweep(sweepAtMillis)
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
