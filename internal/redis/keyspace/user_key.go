package keyspace

// ParseUserKey returns the user key that storageKey is the key record of.
func ParseUserKey(storageKey []byte) (key []byte, isKeyRecord bool) {
	if len(storageKey) < recordKeyHeaderLength || storageKey[0] != recordPrefix {
		return nil, false
	}
	_, key = splitRecordKey(storageKey)
	return key, true
}

// AppendRecordKey appends the storage key of the key record of key.
func AppendRecordKey(dst, key []byte) []byte { return appendRecordKey(dst, computePosition(key), key) }

// LocateRecord is AppendRecordKey, and also returns the hash of the record's storage group.
func LocateRecord(dst, key []byte) (_ []byte, groupHash uint64) {
	position, tag := computePositionAndTag(key)
	return appendRecordKey(dst, position, key), uint64(tag)
}
