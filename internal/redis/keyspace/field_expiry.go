package keyspace

import "encoding/binary"

const (
	// maxEagerExpiryCount is the size up to which every command deletes all expired fields of a hash.
	maxEagerExpiryCount = 256
	// expirySampleCount fields decide whether a larger hash has mostly expired, and estimate its size.
	expirySampleCount = 64
	// Writing a field with its index entry costs as much as writing fieldWriteBytes more, or
	// as reading readsPerWrite times as many.
	fieldWriteBytes = 512
	readsPerWrite   = 8
)

// MayHaveExpiringFields reports whether a field may have an expiry.
func (t *MemberMap) MayHaveExpiringFields() bool { return t.metadata != 0 }

// HasExpiredFields reports whether a field may have expired.
func (t *MemberMap) HasExpiredFields() bool { return t.transaction.isExpired(int64(t.metadata)) }

// DeleteExpiredFields deletes every expired field. It may commit a part, so it must
// precede every other effect of the transaction.
func (t *MemberMap) DeleteExpiredFields(commitPart PartialCommitFunc) error {
	if t.HasExpiredFields() && t.Count > maxEagerExpiryCount {
		expiredCount := t.countExpiredFields()
		fieldBytes := t.transaction.EstimateStoredBytes(&t.Record, expirySampleCount) / t.Count
		rewriteBytes := (t.Count-expiredCount)*(fieldBytes+fieldWriteBytes) + t.Count*fieldBytes/readsPerWrite
		if expiredCount == t.Count || rewriteBytes < expiredCount*fieldWriteBytes {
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
		if field := t.Find(names[index]); t.transaction.isExpired(field.ExpireAtMillis) {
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
	scanner := NewScanner(appendFieldExpiryKey(nil, t.Version, int64(t.metadata), nil), AppendMemberPrefix(nil, t.Version+1))
	t.metadata, t.isRecordDirty = 0, true
	for ; scanner.Next(t.transaction.Txn); deletedCount++ {
		expireAtMillis := int64(binary.BigEndian.Uint64(scanner.Key()[MemberPrefixLength+1:]))
		if deletedCount == maxFields || deletedCount > 0 && t.transaction.isCleanupLimitReached() || !t.transaction.isExpired(expireAtMillis) {
			t.metadata = uint64(expireAtMillis)
			break
		}
		t.Remove(&Field{Name: scanner.Key()[fieldExpiryKeyHeaderLength:], ExpireAtMillis: expireAtMillis, Exists: true})
	}
	t.Commit()
	t.transaction.markExpired()
	return deletedCount
}

func (t *MemberMap) countExpiredFields() (count int64) {
	index := NewScanner(appendFieldExpiryKey(nil, t.Version, int64(t.metadata), nil), appendFieldExpiryKey(nil, t.Version, t.transaction.NowMillis, nil))
	for index.Next(t.transaction.Txn) {
		count++
	}
	return count
}

// isSampleExpired reads the first fields, which are a random sample because a hash orders them.
func (t *MemberMap) isSampleExpired() bool {
	fields := MemberMapReader{scanner: NewFieldScanner(t.Version, 0)}
	fields.scanner.ExpectEntries(1)
	for index := 0; index < expirySampleCount && fields.Next(t.transaction.Txn); index++ {
		if !t.transaction.isExpired(fields.ExpireAtMillis()) {
			return false
		}
	}
	return true
}

// rewriteUnexpiredFields moves the unexpiredCount fields to a new version, so that one range delete drops the others.
func (t *MemberMap) rewriteUnexpiredFields(unexpiredCount int64, commitPart PartialCommitFunc) error {
	fields, nowMillis := t.NewReader(), t.transaction.NowMillis
	t.StartRewrite(commitPart)
	for t.Count < unexpiredCount && fields.Next(t.transaction.Txn) {
		if expireAtMillis := fields.ExpireAtMillis(); expireAtMillis == 0 || expireAtMillis >= nowMillis {
			t.Store(&Field{Name: fields.Name()}, fields.Value(), expireAtMillis)
			if err := t.CommitPartIfNeeded(); err != nil {
				return err
			}
		}
	}
	t.collection.Commit()
	t.transaction.markExpired()
	return nil
}
