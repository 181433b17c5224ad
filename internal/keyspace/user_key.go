package keyspace

// ParseUserKey returns the user key that storageKey is the key record of.
func ParseUserKey(storageKey []byte) (key []byte, isKeyRecord bool) {
	if len(storageKey) < recordKeyHeaderLength || storageKey[0] != recordPrefix {
		return nil, false
	}
	_, key = splitRecordKey(storageKey)
	return key, true
}
