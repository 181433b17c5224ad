package keyspace

import (
	"github.com/slotkv/slotkv/internal/storage"
)

// MemberMap is an open hash, or an open set, whose members are fields with empty
// values. A packed member map alternates names and values in insertion order. The
// metadata of a large one is a lower bound on its fields' expiry, or 0; a member map
// with expiring fields is never packed. Changes take effect at Commit.
type MemberMap struct{ collection }

// Field is the result of MemberMap.Find. It is valid until the member map is modified.
type Field struct {
	Name           []byte
	Value          []byte
	ExpireAtMillis int64
	Exists         bool

	start, end int // in a packed payload
}

// OpenMemberMap opens the hash or set at key, which is empty if the key does not
// exist. The caller of a hash must then call DeleteExpiredFields if HasExpiredFields.
func (t *Transaction) OpenMemberMap(key []byte, valueType Type) (MemberMap, error) {
	record, err := t.LookupTyped(key, valueType)
	return t.NewMemberMap(record, valueType), err
}

// NewMemberMap opens a record that has valueType, does not exist, or will be rebuilt.
func (t *Transaction) NewMemberMap(record Record, valueType Type) MemberMap {
	memberMap := MemberMap{t.newCollection(record, valueType)}
	if record.Type == TypeHash && memberMap.metadata != 0 {
		memberMap.backlog = decodeExpiryBacklog(record.Payload[8:])
	}
	return memberMap
}

// Find looks a field up.
func (t *MemberMap) Find(name []byte) Field {
	field := Field{Name: name}
	if !t.IsPacked() {
		var storedValue []byte
		if storedValue, field.Exists = t.getMember(t.encodeFieldKey(name)); field.Exists {
			field.Value, field.ExpireAtMillis = decodeFieldValue(storedValue)
		}
		return field
	}
	for rest := t.Payload; len(rest) > 0; {
		start := len(t.Payload) - len(rest)
		var packedName, value []byte
		packedName, rest = splitPacked(rest)
		value, rest = splitPacked(rest)
		if string(packedName) == string(name) {
			return Field{Name: name, Value: value, Exists: true, start: start, end: len(t.Payload) - len(rest)}
		}
	}
	return field
}

// Store sets the value and expiry (0 for none) of a field that Find returned.
func (t *MemberMap) Store(field *Field, value []byte, expireAtMillis int64) {
	addedBytes := len(value) - len(field.Value)
	if !field.Exists {
		field.start, field.end = len(t.Payload), len(t.Payload)
		addedBytes += 2 + len(field.Name)
		t.recordNewMember(field.Name)
		t.Count++
		t.isRecordDirty = true
	}
	if t.IsPacked() {
		if expireAtMillis == 0 && t.fitsPacked(addedBytes) {
			t.replacePayloadRange(field.start, field.end, field.Name, value)
			return
		}
		for payload := t.switchToMembers(); len(payload) > 0; {
			var packedName, packedValue []byte
			packedName, payload = splitPacked(payload)
			packedValue, payload = splitPacked(payload)
			t.putField(packedName, packedValue, 0)
		}
	}
	t.putField(field.Name, value, expireAtMillis)
	t.reindexExpiry(field, expireAtMillis)
	if !t.isRebuilding {
		t.transaction.MarkModified(t.Key)
	}
}

// AppendMember adds a member that the set is known not to hold.
func (t *MemberMap) AppendMember(name []byte) { t.Store(&Field{Name: name}, nil, 0) }

// Remove deletes a field that Find returned, if it exists.
func (t *MemberMap) Remove(field *Field) {
	if !field.Exists {
		return
	}
	if t.IsPacked() {
		t.replacePayloadRange(field.start, field.end)
	} else {
		t.deleteFieldKey(field.Name)
		t.reindexExpiry(field, 0)
	}
	t.Count--
	t.isRecordDirty = true
}

// deleteFieldKey deletes a long name by its position if no other field shares that, so that the name,
// its expiry index entry and the key's record fit one log entry.
func (t *MemberMap) deleteFieldKey(name []byte) {
	txn, storageKey := t.transaction.Txn, t.encodeFieldKey(name)
	if position := getFieldPosition(storageKey); len(name) > maxCleanupBytes && position+1 < 1<<fieldPositionBits {
		lower, upper := appendFieldPosition(nil, t.Version, position), appendFieldPosition(nil, t.Version, position+1)
		if fields := NewScanner(lower, upper); fields.Next(txn) && !fields.Next(txn) {
			txn.DeleteRange(lower, upper)
			return
		}
	}
	txn.Delete(storageKey)
}

func (t *MemberMap) reindexExpiry(field *Field, expireAtMillis int64) {
	if field.ExpireAtMillis == expireAtMillis {
		return
	}
	transaction := t.transaction
	if delta := t.backlog.countField(expireAtMillis) - t.backlog.countField(field.ExpireAtMillis); delta != 0 {
		t.backlog.observedCount, t.isRecordDirty = t.backlog.observedCount+delta, true
	}
	if field.ExpireAtMillis != 0 {
		transaction.keyBuffer = appendFieldExpiryKey(transaction.keyBuffer[:0], t.Version, field.ExpireAtMillis, field.Name)
		transaction.Txn.Delete(transaction.keyBuffer)
	}
	if expireAtMillis != 0 {
		transaction.keyBuffer = appendFieldExpiryKey(transaction.keyBuffer[:0], t.Version, expireAtMillis, field.Name)
		transaction.Txn.Put(transaction.keyBuffer, nil)
		if t.metadata == 0 || expireAtMillis < int64(t.metadata) || expireAtMillis == int64(t.metadata) && len(t.backlog.firstName) > 0 {
			t.metadata, t.backlog.firstName, t.isRecordDirty = uint64(expireAtMillis), nil, true
		}
	}
}

func (t *MemberMap) putField(name, value []byte, expireAtMillis int64) {
	transaction := t.transaction
	transaction.valueBuffer = appendFieldHeader(transaction.valueBuffer[:0], expireAtMillis)
	transaction.Txn.PutParts(t.encodeFieldKey(name), transaction.valueBuffer, value)
}

func (t *MemberMap) encodeFieldKey(name []byte) []byte {
	t.transaction.keyBuffer = AppendFieldKey(t.transaction.keyBuffer[:0], t.Version, name)
	return t.transaction.keyBuffer
}

// Scan is ScanFields for a member map. A packed member map is returned whole. It deletes expired fields instead of visiting them.
func (t *MemberMap) Scan(cursor uint64, count int64, visit func(name, value []byte)) (nextCursor uint64) {
	if t.IsPacked() {
		for reader := t.NewReader(); reader.Next(nil); {
			visit(reader.Name(), reader.Value())
		}
		return 0
	}
	oldCount := t.Count
	nextCursor = ScanFields(t.transaction.Txn, t.Version, cursor, count, func(name, storedValue []byte) {
		if value, expireAtMillis := decodeFieldValue(storedValue); t.isFieldExpired(expireAtMillis) {
			t.Remove(&Field{Name: name, ExpireAtMillis: expireAtMillis, Exists: true})
		} else {
			visit(name, value)
		}
	})
	t.commitExpirations(oldCount)
	return nextCursor
}

// MemberMapReader yields all fields of a member map. Like Scanner, it holds nothing
// between calls, except the payload of a packed member map.
type MemberMapReader struct {
	isPacked       bool
	packed         []byte
	scanner        Scanner
	name, value    []byte
	expireAtMillis int64
}

// NewReader returns a reader of the member map's current fields.
func (t *MemberMap) NewReader() MemberMapReader {
	if t.IsPacked() {
		return MemberMapReader{isPacked: true, packed: t.Payload}
	}
	reader := MemberMapReader{scanner: NewFieldScanner(t.Version, 0)}
	reader.scanner.ExpectEntries(t.Count + 1)
	return reader
}

// ReadDirectlyFrom is Scanner.ReadDirectlyFrom.
func (r *MemberMapReader) ReadDirectlyFrom(txn *storage.Txn) { r.scanner.ReadDirectlyFrom(txn) }

// Next advances to the next field and reports whether there is one.
func (r *MemberMapReader) Next(reader storage.Reader) bool {
	if r.isPacked {
		if len(r.packed) == 0 {
			return false
		}
		r.name, r.packed = splitPacked(r.packed)
		r.value, r.packed = splitPacked(r.packed)
		return true
	}
	if !r.scanner.Next(reader) {
		return false
	}
	r.name = GetFieldName(r.scanner.Key())
	r.value, r.expireAtMillis = decodeFieldValue(r.scanner.Value())
	return true
}

// Name returns the current field's name, which is valid until Next.
func (r *MemberMapReader) Name() []byte { return r.name }

// Value returns the current field's value, which is valid until Next.
func (r *MemberMapReader) Value() []byte { return r.value }

// ReleaseEntry invalidates the current field and frees its memory.
func (r *MemberMapReader) ReleaseEntry() {
	r.name, r.value = nil, nil
	r.scanner.releaseEntry()
}

// ExpireAtMillis returns the current field's expiry, or 0.
func (r *MemberMapReader) ExpireAtMillis() int64 { return r.expireAtMillis }
