package shard

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// scriptReportsPerEviction is how often a follower reports a script in use while new scripts fill the cache once.
const scriptReportsPerEviction = 8

// scriptUseTracker makes a follower forward a run of an evictable script now and then, because the
// leader evicts by the uses that it has seen.
type scriptUseTracker struct {
	// addedBytes is the share of maxEvictableScriptBytes that scripts have taken since reported was replaced.
	// Only the apply goroutine uses it.
	addedBytes int
	// reported is the set of SHA-1s whose use was forwarded. It is nil until it is first replaced.
	reported atomic.Pointer[sync.Map]
}

func (t *scriptUseTracker) observeEffects(effects effects.Effects) {
	for group := range effects.IterateGroups() {
		if group.Slot != storage.ScriptSlot {
			continue
		}
		t.addedBytes += max(len(group.Effects), maxEvictableScriptBytes/maxEvictableScriptCount)
		if t.addedBytes >= maxEvictableScriptBytes/scriptReportsPerEviction {
			t.addedBytes = 0
			t.reported.Store(new(sync.Map))
		}
	}
}

// shouldReport is true for the first use of the script sha since many others were added.
func (t *scriptUseTracker) shouldReport(sha string) bool {
	reported := t.reported.Load()
	if reported == nil {
		return false
	}
	_, isReported := reported.LoadOrStore(strings.Clone(sha), nil)
	return !isReported
}
