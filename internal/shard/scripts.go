package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// These bound the scripts of a shard, which every migration carries. Scripts of SCRIPT LOAD are
// permanent. Those that only EVAL stored are evictable and have separate limits, so that they never
// cause a refusal; the count is Valkey's.
const (
	maxScriptBytes          = 32 << 20
	maxEvictableScriptBytes = 16 << 20
	maxEvictableScriptCount = 500
)

var errTooManyScripts = fmt.Errorf("ERR the shard's scripts would exceed %d bytes; run SCRIPT FLUSH", maxScriptBytes)

// scriptCache lets EVALSHA skip the lock of storage.ScriptSlot, which maps a SHA-1 to its script.
// It changes only under that lock.
type scriptCache struct {
	entries sync.Map // SHA-1 to *cachedScript
	// storedBytes of permanent scripts is counted at the leader term's first StoreScript, and omits later imports.
	storedBytes int
	isCounted   bool

	// evictableBytes maps the SHA-1 of each evictable script to its size.
	evictableBytes map[string]int
	// insertionCount counts new evictable scripts. It is the clock of cachedScript.lastUse.
	insertionCount atomic.Int64
}

type cachedScript struct {
	body        []byte
	isPermanent bool
	lastUse     atomic.Int64
}

func (c *scriptCache) addEntry(sha string, body []byte, isPermanent bool) *cachedScript {
	entry := &cachedScript{body: bytes.Clone(body), isPermanent: isPermanent}
	entry.lastUse.Store(c.insertionCount.Load())
	c.entries.Store(string([]byte(sha)), entry)
	return entry
}

func (c *scriptCache) findEntry(sha string) *cachedScript {
	value, _ := c.entries.Load(sha)
	entry, _ := value.(*cachedScript)
	return entry
}

func encodeEvictableKey(sha string) []byte { return []byte(storage.EvictableScriptPrefix + sha) }

// accessScripts runs transactions on storage.ScriptSlot, up to the first that fails. Their effects
// precede the commit future of the calling request.
func (l *Leader) accessScripts(transactions ...func(*storage.Txn) error) error {
	state := &l.slots[storage.ScriptSlot]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if l.hasEnded() {
		return errHeld
	}
	var txn storage.Txn
	defer txn.End()
	for _, run := range transactions {
		l.overlay.Begin(&txn, storage.ScriptSlot)
		if err := run(&txn); err != nil {
			return err
		}
		if len(txn.GetEffects()) > 0 {
			l.submitTransaction(state, &txn, nil)
		}
	}
	return nil
}

// findScript returns nil unless the script is stored, and records its use.
func (l *Leader) findScript(sha string) *cachedScript {
	cache := &l.scripts
	entry := cache.findEntry(sha)
	if entry != nil {
		// The comparison keeps the runs of a popular script from writing to shared memory.
		if now := cache.insertionCount.Load(); entry.lastUse.Load() != now {
			entry.lastUse.Store(now)
		}
		return entry
	}
	// An error means that the leader term has ended, so the request's commit future will not be confirmed.
	_ = l.accessScripts(func(txn *storage.Txn) error {
		if body, isFound := txn.Get([]byte(sha)); isFound {
			entry = cache.addEntry(sha, body, true)
		} else if body, isFound := txn.Get(encodeEvictableKey(sha)); isFound {
			entry = cache.addEntry(sha, body, false)
		}
		return nil
	})
	return entry
}

// LookupScript implements command.Host.
func (x *execution) LookupScript(sha string) (body []byte, isFound bool) {
	if entry := x.leader.findScript(sha); entry != nil {
		return entry.body, true
	}
	return nil, false
}

// checkScriptHold makes a change of the scripts wait while any slot is held, because the last changes that a
// migration sends precede its hold.
func (x *execution) checkScriptHold(*storage.Txn) error {
	if x.leader.heldSlotCount.Load() > 0 {
		x.isScriptLoadHeld = true
		return errHeld
	}
	return nil
}

// StoreScript implements command.Host. An evictable copy of the script remains until its eviction.
func (x *execution) StoreScript(sha string, body []byte) error {
	if entry := x.leader.findScript(sha); entry != nil && entry.isPermanent {
		return nil
	}
	cache := &x.leader.scripts
	return x.leader.accessScripts(x.checkScriptHold, func(txn *storage.Txn) error {
		if !cache.isCounted {
			for _, byteCount := range measureScripts(txn, nil, encodeEvictableKey("")) {
				cache.storedBytes += byteCount
			}
			cache.isCounted = true
		}
		if _, isStored := txn.Get([]byte(sha)); !isStored {
			if cache.storedBytes+len(sha)+len(body) > maxScriptBytes {
				return errTooManyScripts
			}
			cache.storedBytes += len(sha) + len(body)
			txn.Put([]byte(sha), body)
		}
		cache.entries.Delete(sha)
		return nil
	})
}

// StoreEvictableScript implements command.Host. The eviction is a separate transaction, because a
// migration below clusterversion.StagedScripts carries only transactions that add scripts.
func (x *execution) StoreEvictableScript(sha string, body []byte) error {
	if x.leader.findScript(sha) != nil {
		return nil
	}
	cache, byteCount := &x.leader.scripts, len(sha)+len(body)
	return x.leader.accessScripts(x.checkScriptHold, func(txn *storage.Txn) error {
		cache.evictScripts(txn, byteCount)
		return nil
	}, func(txn *storage.Txn) error {
		txn.Put(encodeEvictableKey(sha), body)
		cache.evictableBytes[string([]byte(sha))] = byteCount
		return nil
	}, func(*storage.Txn) error {
		// A request that finds the entry must get a commit future that follows the submitted script.
		cache.addEntry(sha, body, false)
		cache.insertionCount.Add(1)
		return nil
	})
}

// evictScripts deletes the least recently used evictable scripts until one of addedBytes fits.
// Scripts that this leader term has not used are deleted first.
func (c *scriptCache) evictScripts(txn *storage.Txn, addedBytes int) {
	// The periodic scan finds the scripts that imports have added.
	if c.insertionCount.Load()%maxEvictableScriptCount == 0 {
		c.scanEvictableScripts(txn)
	}
	type candidate struct {
		sha     string
		lastUse int64
	}
	candidates, totalBytes := make([]candidate, 0, len(c.evictableBytes)), addedBytes
	for sha, byteCount := range c.evictableBytes {
		totalBytes += byteCount
		lastUse := int64(-1)
		if entry := c.findEntry(sha); entry != nil && !entry.isPermanent {
			lastUse = entry.lastUse.Load()
		}
		candidates = append(candidates, candidate{sha, lastUse})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.lastUse, b.lastUse) })
	for _, oldest := range candidates {
		if len(c.evictableBytes) < maxEvictableScriptCount && totalBytes <= maxEvictableScriptBytes {
			return
		}
		txn.Delete(encodeEvictableKey(oldest.sha))
		totalBytes -= c.evictableBytes[oldest.sha]
		delete(c.evictableBytes, oldest.sha)
		c.entries.Delete(oldest.sha)
	}
}

// scanEvictableScripts sets evictableBytes. An import adds every script that its source ran meanwhile, so
// the scan ends at the limits, and deletes the unused scripts after that point without reading them.
func (c *scriptCache) scanEvictableScripts(txn *storage.Txn) {
	c.evictableBytes = map[string]int{}
	var firstExcessSHA string
	totalBytes := 0
	for sha, byteCount := range measureScripts(txn, encodeEvictableKey(""), nil) {
		if len(c.evictableBytes) == maxEvictableScriptCount || totalBytes > maxEvictableScriptBytes {
			firstExcessSHA = sha
			break
		}
		c.evictableBytes[sha], totalBytes = byteCount, totalBytes+byteCount
	}
	if firstExcessSHA == "" {
		return
	}
	var usedSHAs []string
	for key, value := range c.entries.Range {
		if sha, entry := key.(string), value.(*cachedScript); !entry.isPermanent && sha >= firstExcessSHA {
			usedSHAs = append(usedSHAs, sha)
			c.evictableBytes[sha] = len(sha) + len(entry.body)
		}
	}
	slices.Sort(usedSHAs)
	lowerSHA := firstExcessSHA
	for _, sha := range usedSHAs {
		if lowerSHA < sha {
			txn.DeleteRange(encodeEvictableKey(lowerSHA), encodeEvictableKey(sha))
		}
		lowerSHA = sha + "\x00"
	}
	txn.DeleteRange(encodeEvictableKey(lowerSHA), nil)
}

// FlushScripts implements command.Host.
func (x *execution) FlushScripts() error {
	if x.commitScriptFlushTime() != nil {
		return errHeld // The leader term has ended.
	}
	cache := &x.leader.scripts
	return x.leader.accessScripts(x.checkScriptHold, func(txn *storage.Txn) error {
		cache.entries.Clear()
		clear(cache.evictableBytes)
		cache.storedBytes = 0
		txn.DeleteRange(nil, nil)
		return nil
	})
}

// RestoreScripts stores the script records of a backup. Like those of a migration they are exempt from
// the shard's limit, because another shard has accepted them.
func (l *Leader) RestoreScripts(puts effects.Effects) (CommitFuture, error) {
	err := l.accessScripts(func(txn *storage.Txn) error {
		if l.heldSlotCount.Load() > 0 {
			return errHeld
		}
		for put := range puts.IterateOperations() {
			txn.Put(put.Key, put.Value)
		}
		l.scripts.storedBytes, l.scripts.isCounted = 0, false
		return nil
	})
	return l.committer.addRead(), err
}

// measureScripts yields each SHA-1 in a range of keys, and its size with that of its script. A key in
// the range is a SHA-1 after prefix.
func measureScripts(reader storage.Reader, prefix, upper []byte) iter.Seq2[string, int] {
	return func(yield func(string, int) bool) {
		iterator := reader.NewIterator(prefix, upper)
		defer iterator.Close()
		for iterator.First(); iterator.Valid(); iterator.Next() {
			if sha := string(iterator.Key()[len(prefix):]); !yield(sha, len(sha)+len(iterator.Value())) {
				return
			}
		}
	}
}
