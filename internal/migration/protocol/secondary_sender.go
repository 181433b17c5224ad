package protocol

import "github.com/slotkv/slotkv/internal/rpc/api"

const (
	// minSecondarySenderBytes is the size of a snapshot from which a second replica of the source sends part of it.
	minSecondarySenderBytes = 4 * MinStagedBytes
	// SecondaryRangesInFlight is the number of key ranges that the secondary sender stages at a time.
	SecondaryRangesInFlight = 2
	// The secondary sender's files end elsewhere than the sender's, so it encodes the ends of each range. A longer
	// range would make that rarer, and make the migration wait longer for a slow one.
	maxPartsPerSecondaryRange = 3
)

// ChooseSecondarySender returns the follower that stages some of the key ranges of a snapshot, or "". It is one that has
// no snapshot in transferCounts, which includes the new one. The secondary sender may be why an attempt has failed, so only the first has one.
// An urgent migration has none, because every quorum would then include a sender.
func ChooseSecondarySender(followers []Follower, transferCounts map[string]int, spec *api.MigrationSpec, attempt int, estimatedBytes int64) string {
	if attempt > 0 || spec.IsUrgent || estimatedBytes < minSecondarySenderBytes {
		return ""
	}
	for _, f := range followers {
		if f.canSend() && transferCounts[f.Address] == 0 {
			return f.Address
		}
	}
	return ""
}

// ChoosePartsPerSecondaryRange returns how many of the sender's parts make one key range of the secondary sender.
func ChoosePartsPerSecondaryRange(estimatedBytes int64) int {
	return int(min(1+estimatedBytes/(16*maxPartBytes), maxPartsPerSecondaryRange))
}
