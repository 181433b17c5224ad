package keyspace

import (
	"bytes"
	"encoding/binary"
)

const (
	// maxEagerExpiryCount is the size up to which every command deletes all expired fields of a hash.
	maxEagerExpiryCount = 256
	// expirySampleCount fields decide whether a larger hash has mostly expired, and estimate its size.
	expirySampleCount = 64
	// Writing a field with its index entry costs as much as writing fieldWriteBytes more, or
	// as reading readsPerWrite times as many.
	fieldWriteBytes = 512
	readsPerWrite   = 8
	// maxResumeNameBytes truncates the name at which the deletion of expired fields resumes.
	maxResumeNameBytes = 256
	// maxNestedExpiryCount is the number of expired fields that a transaction without partial commits passes under its locks.
	maxNestedExpiryCount = 2 * stepsPerYield
)

// ExpiryScheduler lets a transaction that cannot commit parts handle many expired fields without holding its locks.
type ExpiryScheduler interface {
	// DeferExpiry reports whether the transaction aborts. The host then runs expire as a multi-entry write of key,
	// commits its last part, and starts the transaction again.
	DeferExpiry(key []byte, expire func(PartialCommitFunc) error) bool
}

// deferExpiry does not return if the ExpiryScheduler will call expire on the committed state of the hash.
func (t *MemberMap) deferExpiry(expire func(*MemberMap, PartialCommitFunc) error) {
	transaction, key := t.transaction, bytes.Clone(t.Key)
	if transaction.ExpiryScheduler != nil && transaction.ExpiryScheduler.DeferExpiry(key, func(commitPart PartialCommitFunc) error {
		if record := transaction.Lookup(key); record.Type == TypeHash {
			hash := transaction.NewMemberMap(record, TypeHash)
			return expire(&hash, commitPart)
		}
		return nil
	}) {
		transaction.Txn.Abort()
	}
}

// expiryBacklog describes the expired fields of a hash that have not been deleted yet. It follows the metadata
// as observedMillis(8) observedCount(8) firstName, unless it is empty.
type expiryBacklog struct {
	// The observedCount fields that expire before observedMillis have expired, also under a slower clock.
	observedMillis, observedCount int64
	// firstName is a lower bound on the names of the fields that expire at the time in the metadata.
	firstName []byte
}

func decodeExpiryBacklog(encoded []byte) expiryBacklog {
	if len(encoded) == 0 {
		return expiryBacklog{}
	}
	return expiryBacklog{int64(binary.BigEndian.Uint64(encoded)), int64(binary.BigEndian.Uint64(encoded[8:])), bytes.Clone(encoded[16:])}
}

func (b *expiryBacklog) appendEncoded(dst []byte) []byte {
	if b.observedCount == 0 {
		if b.observedMillis = 0; len(b.firstName) == 0 {
			return dst
		}
	}
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(b.observedMillis)), uint64(b.observedCount))
	return append(dst, b.firstName...)
}

// countField returns what a field with that expiry, or 0 for none, adds to observedCount.
func (b *expiryBacklog) countField(expireAtMillis int64) int64 {
	if expireAtMillis != 0 && expireAtMillis < b.observedMillis {
		return 1
	}
	return 0
}

// getNowMillis returns the time against which the fields expire.
func (t *MemberMap) getNowMillis() int64 {
	return max(t.transaction.NowMillis, t.backlog.observedMillis)
}

func (t *MemberMap) isFieldExpired(expireAtMillis int64) bool {
	return expireAtMillis != 0 && expireAtMillis < t.getNowMillis()
}

// MayHaveExpiringFields reports whether a field may have an expiry.
func (t *MemberMap) MayHaveExpiringFields() bool { return t.metadata != 0 }

// HasExpiredFields reports whether a field may have expired.
func (t *MemberMap) HasExpiredFields() bool { return t.isFieldExpired(int64(t.metadata)) }

// DeleteExpiredFields deletes every expired field. It may commit a part, so it must
// precede every other effect of the transaction.
func (t *MemberMap) DeleteExpiredFields(commitPart PartialCommitFunc) error {
	if t.HasExpiredFields() && t.Count > maxEagerExpiryCount {
		if commitPart == nil && t.hasUncountedExpiredFields(maxNestedExpiryCount-t.backlog.observedCount) {
			t.deferExpiry((*MemberMap).DeleteExpiredFields)
		}
		if expiredCount, err := t.countExpiredFields(commitPart); err != nil {
			return err
		} else if t.isRewriteCheaper(expiredCount) {
			return t.rewriteUnexpiredFields(t.Count-expiredCount, commitPart)
		}
	}
	for t.HasExpiredFields() {
		t.deleteExpiredFields(maxScanBatchEntries)
		if err := t.transaction.commitPartIfNeeded(commitPart); err != nil {
			return err
		}
	}
	return nil
}

// PrepareExpiry precedes the storing of fields that expire at expireAtMillis. After the clock has stepped back,
// the backlog would cover them too, so it is deleted first. The precondition is that of DeleteExpiredFields.
func (t *MemberMap) PrepareExpiry(expireAtMillis int64, commitPart PartialCommitFunc) error {
	if expireAtMillis < t.transaction.NowMillis || t.backlog.countField(expireAtMillis) == 0 {
		return nil
	}
	err := t.DeleteExpiredFields(commitPart)
	t.backlog.observedMillis = 0
	return err
}

func (t *MemberMap) isRewriteCheaper(expiredCount int64) bool {
	if expiredCount == t.Count || expiredCount < t.Count/2 || t.transaction.IsDiskFull {
		return expiredCount == t.Count
	}
	fieldBytes := t.transaction.EstimateStoredBytes(&t.Record, expirySampleCount) / t.Count
	return (t.Count-expiredCount)*(fieldBytes+fieldWriteBytes)+t.Count*fieldBytes/readsPerWrite < expiredCount*fieldWriteBytes
}

// CountUnexpiredFields returns Count as it is after DeleteExpiredFields, and has the same precondition. It
// leaves many expired fields to the Sweeper, and stores their number so that it reads each only once.
func (t *MemberMap) CountUnexpiredFields(commitPart PartialCommitFunc) (int64, error) {
	if t.HasExpiredFields() && t.Count > maxEagerExpiryCount {
		if commitPart == nil && t.hasUncountedExpiredFields(maxNestedExpiryCount) {
			t.deferExpiry(func(hash *MemberMap, commitPart PartialCommitFunc) error {
				_, err := hash.CountUnexpiredFields(commitPart)
				return err
			})
		}
		switch expiredCount, err := t.countExpiredFields(commitPart); {
		case err != nil:
			return 0, err
		case expiredCount == t.Count:
			return 0, t.rewriteUnexpiredFields(0, commitPart)
		case expiredCount > maxEagerExpiryCount:
			if expiredCount > t.backlog.observedCount {
				t.backlog.observedMillis, t.backlog.observedCount, t.isRecordDirty = t.getNowMillis(), expiredCount, true
				t.Commit()
				t.transaction.markExpired()
			}
			return t.Count - expiredCount, nil
		}
	}
	err := t.DeleteExpiredFields(commitPart)
	return t.Count, err
}

// DeleteSomeExpiredFields replaces DeleteExpiredFields for a caller that adds up to addedCount fields, and
// uses Count only for differences. Afterwards the key exists only if an unexpired field does. It deletes
// more fields than are added, so expired ones do not accumulate. DeleteNamedExpiredFields must follow.
func (t *MemberMap) DeleteSomeExpiredFields(addedCount int, commitPart PartialCommitFunc) error {
	if t.Count <= maxEagerExpiryCount || t.isSampleExpired() {
		return t.DeleteExpiredFields(commitPart)
	}
	t.deleteExpiredFields(2*addedCount + 1)
	return nil
}

// DeleteNamedExpiredFields deletes those of the fields names[0], names[stride], and so on, that have
// expired. It replaces DeleteExpiredFields for a caller that finds no other field and adds none.
func (t *MemberMap) DeleteNamedExpiredFields(names [][]byte, stride int) {
	oldCount := t.Count
	for index := 0; index < len(names) && t.HasExpiredFields(); index += stride {
		if field := t.Find(names[index]); t.isFieldExpired(field.ExpireAtMillis) {
			t.Remove(&field)
		}
	}
	t.commitExpirations(oldCount)
}

func (t *MemberMap) commitExpirations(oldCount int64) {
	if t.Count < oldCount {
		t.Commit()
		t.transaction.markExpired()
	}
}

// deleteExpiredFields deletes up to maxFields expired fields, fewer if their names are long, and commits.
func (t *MemberMap) deleteExpiredFields(maxFields int) (deletedCount int) {
	if !t.HasExpiredFields() {
		return 0
	}
	scanner := NewScanner(appendFieldExpiryKey(nil, t.Version, int64(t.metadata), t.backlog.firstName), AppendMemberPrefix(nil, t.Version+1))
	t.metadata, t.backlog.firstName, t.isRecordDirty = 0, nil, true
	for ; scanner.Next(t.transaction.Txn); deletedCount++ {
		expireAtMillis := int64(binary.BigEndian.Uint64(scanner.Key()[MemberPrefixLength+1:]))
		if deletedCount == maxFields || deletedCount > 0 && t.transaction.isCleanupLimitReached() || !t.isFieldExpired(expireAtMillis) {
			t.metadata = uint64(expireAtMillis)
			// Without the name, each batch would pass the tombstones of all earlier ones with the same expiry.
			if name := scanner.Key()[fieldExpiryKeyHeaderLength:]; t.HasExpiredFields() {
				t.backlog.firstName = bytes.Clone(name[:min(len(name), maxResumeNameBytes)])
			}
			break
		}
		t.Remove(&Field{Name: scanner.Key()[fieldExpiryKeyHeaderLength:], ExpireAtMillis: expireAtMillis, Exists: true})
	}
	if deletedCount == 0 {
		t.transaction.commitUnmodified(t.Key, t.Commit)
		return 0
	}
	t.Commit()
	t.transaction.markExpired()
	return deletedCount
}

// scanUncountedExpiredFields returns the index entries of the expired fields that the backlog does not include.
func (t *MemberMap) scanUncountedExpiredFields() Scanner {
	lower := appendFieldExpiryKey(nil, t.Version, int64(t.metadata), t.backlog.firstName)
	if t.backlog.observedCount > 0 {
		lower = appendFieldExpiryKey(nil, t.Version, t.backlog.observedMillis, nil)
	}
	return NewScanner(lower, appendFieldExpiryKey(nil, t.Version, t.getNowMillis(), nil))
}

func (t *MemberMap) hasUncountedExpiredFields(minCount int64) bool {
	if t.Count-t.backlog.observedCount < minCount {
		return false
	}
	for index := t.scanUncountedExpiredFields(); minCount > 0 && index.Next(t.transaction.Txn); {
		minCount--
	}
	return minCount <= 0
}

func (t *MemberMap) countExpiredFields(commitPart PartialCommitFunc) (count int64, _ error) {
	count = t.backlog.observedCount
	steps := yielder{transaction: t.transaction, commitPart: commitPart}
	for index := t.scanUncountedExpiredFields(); steps.countStep() && index.Next(t.transaction.Txn); {
		count++
	}
	return count, steps.err
}

// isSampleExpired reads the first fields, which are a random sample because a hash orders them.
func (t *MemberMap) isSampleExpired() bool {
	fields := MemberMapReader{scanner: NewFieldScanner(t.Version, 0)}
	fields.scanner.ExpectEntries(1)
	for index := 0; index < expirySampleCount && fields.Next(t.transaction.Txn); index++ {
		if !t.isFieldExpired(fields.ExpireAtMillis()) {
			return false
		}
	}
	return true
}

// rewriteUnexpiredFields moves the unexpiredCount fields to a new version, so that one range delete drops the others.
func (t *MemberMap) rewriteUnexpiredFields(unexpiredCount int64, commitPart PartialCommitFunc) error {
	fields, nowMillis := t.NewReader(), t.getNowMillis()
	t.StartRewrite(commitPart)
	steps := yielder{transaction: t.transaction, commitPart: commitPart}
	for t.Count < unexpiredCount && steps.countStep() && fields.Next(t.transaction.Txn) {
		if expireAtMillis := fields.ExpireAtMillis(); expireAtMillis == 0 || expireAtMillis >= nowMillis {
			t.Store(&Field{Name: fields.Name()}, fields.Value(), expireAtMillis)
			if err := t.CommitPartIfNeeded(); err != nil {
				return err
			}
		}
	}
	if steps.err != nil {
		return steps.err
	}
	t.collection.Commit()
	t.transaction.markExpired()
	return nil
}
