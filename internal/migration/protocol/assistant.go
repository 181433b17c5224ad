package protocol

const (
	// minAssistedBytes is the size of a snapshot from which a second replica of the source sends part of it.
	minAssistedBytes = 4 * MinStagedBytes
	// AssistedRangesInFlight is the number of key ranges that the assistant stages at a time.
	AssistedRangesInFlight = 2
	// The assistant's files end elsewhere than the sender's, so it encodes the ends of each range. A longer
	// range would make that rarer, and make the migration wait longer for a slow assistant.
	maxPartsPerAssistedRange = 3
)

// ChooseAssistant returns the follower that stages some of the key ranges of a snapshot, or "". It is one that has
// no snapshot in transferCounts, which includes the new one. The assistant may be why an attempt has failed, so only the first has one.
func ChooseAssistant(followers []Follower, transferCounts map[string]int, attempt int, estimatedBytes int64) string {
	if attempt > 0 || estimatedBytes < minAssistedBytes {
		return ""
	}
	for _, f := range followers {
		if f.IsActive && f.Lag <= maxSenderLag && transferCounts[f.Address] == 0 {
			return f.Address
		}
	}
	return ""
}

// ChoosePartsPerAssistedRange returns how many of the sender's parts make one key range of the assistant.
func ChoosePartsPerAssistedRange(estimatedBytes int64) int {
	return int(min(1+estimatedBytes/(16*maxPartBytes), maxPartsPerAssistedRange))
}
