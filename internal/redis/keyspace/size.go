package keyspace

// EstimateStoredBytes estimates the size of a key's storage keys and values,
// from up to sampleCount of its members.
func (t *Transaction) EstimateStoredBytes(record *Record, sampleCount int64) int64 {
	t.valueBuffer = record.appendMetadata(t.valueBuffer[:0])
	recordBytes := int64(len(t.encodeRecordKey(record)) + len(t.valueBuffer) + len(record.Payload))
	if record.IsPacked() {
		return recordBytes
	}
	scanner, memberCount := NewScanner(GetMemberBounds(record.Version)), record.Count
	switch record.Type {
	case TypeStream:
		s := t.NewStream(*record)
		defer s.Close()
		return recordBytes + s.estimateStoredBytes(sampleCount)
	case TypeString:
		memberCount = countChunks(record.Count, record.getChunkBytes())
	case TypeHash, TypeSet, TypeSortedSet:
		scanner = NewFieldScanner(record.Version, 0)
	}
	var sampledCount, sampledBytes int64
	for ; sampledCount < sampleCount && scanner.Next(t.Txn); sampledCount++ {
		sampledBytes += int64(len(scanner.Key()) + len(scanner.Value()))
	}
	if sampledCount == sampleCount {
		sampledBytes = int64(float64(sampledBytes) / float64(sampledCount) * float64(memberCount))
	}
	if record.Type == TypeSortedSet {
		sampledBytes *= 2 // the rank index holds every member again
	}
	return recordBytes + sampledBytes
}
