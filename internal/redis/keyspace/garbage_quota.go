package keyspace

import (
	"bytes"

	"github.com/slotkv/slotkv/internal/redis/keyspace/ranktree"
)

// A transaction frees two detached entries for each one that it has inserted into the same tree, so that
// writers cannot outrun the Sweeper.
const (
	// insertsPerCollection is the growth of a set for which one transaction collects garbage.
	insertsPerCollection = 32
	// deletionOverheadBytes estimates the effects of freeing an entry, without its member.
	deletionOverheadBytes = 24
)

// garbageQuota is the number of detached entries of a version that a transaction has to free.
type garbageQuota struct {
	key        []byte
	version    uint64
	entryCount int64
}

func (s *SortedSet) recordGarbageQuota(insertCount int64) {
	stepCount := s.Count/insertsPerCollection - (s.Count-insertCount)/insertsPerCollection
	if t := s.transaction; stepCount > 0 && s.tree.HasGarbage() {
		t.garbageQuotas = append(t.garbageQuotas, garbageQuota{t.cloneQuotaKey(s.Key), s.Version, 2 * insertsPerCollection * stepCount})
	}
}

// cloneQuotaKey shares one copy of key between consecutive quotas.
func (t *Transaction) cloneQuotaKey(key []byte) []byte {
	if count := len(t.garbageQuotas); count > 0 && bytes.Equal(t.garbageQuotas[count-1].key, key) {
		return t.garbageQuotas[count-1].key
	}
	return bytes.Clone(key)
}

// CollectGarbageForInserts follows the last command of the transaction, whose limit it must not use up.
func (t *Transaction) CollectGarbageForInserts() {
	if len(t.garbageQuotas) == 0 {
		return
	}
	// A member is written twice and deleted once.
	effectBytes := len(t.Txn.GetEffects())
	remainingBytes := min(max(effectBytes*3/4, maxCleanupBytes), (MaxEffectBytes-effectBytes)/2)
	for ; len(t.garbageQuotas) > 0 && remainingBytes > 0; t.garbageQuotas = t.garbageQuotas[1:] {
		remainingBytes -= t.collectGarbageQuota(t.garbageQuotas[0], remainingBytes)
	}
	t.garbageQuotas = nil
}

// ListCollectedKey returns the key at which CollectGarbageForInserts has panicked, if any.
func (t *Transaction) ListCollectedKey() (keys [][]byte) {
	if len(t.garbageQuotas) > 0 {
		keys = append(keys, t.garbageQuotas[0].key)
	}
	return keys
}

func (t *Transaction) collectGarbageQuota(quota garbageQuota, maxBytes int) (collectedBytes int) {
	// A later command may have dropped the version.
	cleanup, exists := t.Txn.Get(t.encodeCleanupKey(quota.version))
	hasMemberKeys := exists && cleanup[0] == cleanupCollectsGarbage
	set := t.NewSortedSet(Record{Version: quota.version})
	set.tree = treePool.Get().(*ranktree.Tree)
	defer set.Close()
	if !set.tree.TryOpen(t.Txn, t.encodeMemberPrefix(quota.version)) || !exists {
		return 0
	}
	for quota.entryCount > 0 && set.tree.HasGarbage() && collectedBytes < maxBytes {
		set.tree.CollectGarbage(1, func(detached ranktree.Entry) {
			collectedBytes += len(detached.Member) + deletionOverheadBytes
			if quota.entryCount--; hasMemberKeys {
				set.deleteDetachedMemberKey(detached)
			}
		})
	}
	set.tree.Flush(t.Txn)
	t.RewrittenKeys = append(t.RewrittenKeys, quota.key)
	return collectedBytes
}
