package keyspace

import "encoding/binary"

// Sweep runs pending cleanups, and deletes up to maxKeys expired keys or hash
// fields. It returns when to call it again, or 0 if nothing is pending.
func (t *Transaction) Sweep(maxKeys int) (nextMillis int64) {
	t.runCleanups(maxKeys)
	index := NewScanner(getPrefixBounds(expiryPrefix))
	for budget := maxKeys; index.Next(t.Txn); budget-- {
		sweepAtMillis := int64(binary.BigEndian.Uint64(index.Key()[1:]))
		if sweepAtMillis > t.NowMillis || budget <= 0 {
			return chooseEarlier(sweepAtMillis, t.SweepAtMillis)
		}
		record := t.Lookup(index.Key()[expiryKeyHeaderLength:])
		if record.Type == TypeHash {
			table := t.NewTable(record, TypeHash)
			budget -= table.deleteExpiredFields(budget)
			record = table.Record
		}
		if record.Exists() {
			t.setSweepTime(&record, 0)
			t.putRecord(&record)
		}
	}
	return t.SweepAtMillis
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
	if record.stored.sweepAtMillis != 0 {
		t.keyBuffer = appendExpiryKey(t.keyBuffer[:0], record.stored.sweepAtMillis, record.Key)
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
