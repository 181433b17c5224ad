package shard

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// A commit extends a token if it takes at least 1/negligibleTTLDivisor of its TTL. The table thus holds about
	// that many times the tokens that are in flight.
	negligibleTTLDivisor = 100
	minPrunedTokenCount  = 1024
)

// tokenCommit describes the commit of one ONCE token.
type tokenCommit struct {
	future                 CommitFuture
	startMillis, ttlMillis int64
}

// computeExpiry counts the TTL from the end of the commit. It returns 0 if the stored expiry is close enough.
func (c tokenCommit) computeExpiry(nowMillis int64) int64 {
	endMillis := nowMillis
	if c.future.IsResolved() {
		endMillis = c.future.batch.resolvedAtMillis
	}
	if endMillis-c.startMillis < c.ttlMillis/negligibleTTLDivisor {
		return 0
	}
	return endMillis + c.ttlMillis
}

// tokenCommits keeps a slow commit from using up the TTL of its tokens, whose stored expiry is fixed before it.
type tokenCommits struct {
	mutex     sync.Mutex
	byKeyHash map[xxh3.Uint128]tokenCommit
	// pruneAtCount is the size of byKeyHash at which its obsolete elements are dropped.
	pruneAtCount int
	// takeoverMillis holds, for each slot, the Unix time at which the leader term began or last gained the slot.
	takeoverMillis [slot.Count]atomic.Int64
}

// recordTakeover precedes the first command on slots. The commits of their earlier leaders have ended by now.
func (t *tokenCommits) recordTakeover(slots slot.Set, nowMillis int64) {
	for id := range slots.All() {
		t.takeoverMillis[id].Store(nowMillis)
	}
}

// GetTakeoverMillis implements keyspace.TokenExtender.
func (t *tokenCommits) GetTakeoverMillis(key []byte) int64 {
	return t.takeoverMillis[slot.HashKey(key)].Load()
}

func (t *tokenCommits) addToken(key []byte, commit tokenCommit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.byKeyHash) >= t.pruneAtCount {
		t.pruneTokens(commit.startMillis)
	}
	t.byKeyHash[xxh3.Hash128(key)] = commit
}

func (t *tokenCommits) pruneTokens(nowMillis int64) {
	kept := map[xxh3.Uint128]tokenCommit{}
	for hash, commit := range t.byKeyHash {
		if !commit.future.IsResolved() || commit.computeExpiry(nowMillis) >= nowMillis {
			kept[hash] = commit
		}
	}
	t.byKeyHash, t.pruneAtCount = kept, max(2*len(kept), minPrunedTokenCount)
}

// ExtendExpiry implements keyspace.TokenExtender.
func (t *tokenCommits) ExtendExpiry(key []byte, storedMillis, nowMillis int64) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	commit, isFound := t.byKeyHash[xxh3.Hash128(key)]
	// A client has set an earlier expiry.
	if !isFound || storedMillis < commit.startMillis+commit.ttlMillis {
		return storedMillis
	}
	return max(storedMillis, commit.computeExpiry(nowMillis))
}
