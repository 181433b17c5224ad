package importer

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/operator/admin"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
)

// plan is the durable state of a live import as a whole.
type plan struct {
	// IsSourceCluster and OmitsReadCounts describe the source for Release, which cannot ask it.
	IsSourceCluster bool `json:"is_source_cluster,omitempty"`
	OmitsReadCounts bool `json:"omits_read_counts,omitempty"`

	DestinationID string     `json:"destination_id"`
	ShardSlots    []slot.Set `json:"shard_slots"`
	// ShardEpochs has the highest config epoch that the primary of each of ShardSlots has had. It may be shorter.
	ShardEpochs []uint64 `json:"shard_epochs,omitempty"`
	// MovedSlots are those that the source has started to move between its shards since the snapshots.
	MovedSlots slot.Set `json:"moved_slots,omitzero"`
	// DifferingSlots are those in which the last complete comparison of these snapshots has found a difference.
	DifferingSlots slot.Set `json:"differing_slots,omitzero"`
	// SkippedSlots are those in which --skip-unsupported has skipped a key or a write since the snapshots.
	SkippedSlots slot.Set `json:"skipped_slots,omitzero"`
	// ImportID names the fences and has the latest epoch. IsFenced is set once every slot has a fence.
	ImportID keyspace.ImportID `json:"import_id"`
	IsFenced bool              `json:"is_fenced"`
	// MayHaveExpiredKeys is set before the first expiry time is restored, until the snapshots are discarded.
	// The destination may then delete a key or field before a later write of the source extends it.
	MayHaveExpiredKeys bool `json:"may_have_expired_keys,omitzero"`
	// IsCompared or IsComparisonWaived is set before the first slot is released, and explains released slots to
	// a later run. Neither replaces the comparison of a slot that is still fenced.
	IsCompared         bool `json:"is_compared"`
	IsComparisonWaived bool `json:"is_comparison_waived"`
	IsFinished         bool `json:"is_finished"`
}

// planFile stores a plan. While followers run, only saveChange changes it.
type planFile struct {
	plan
	path string
	// router gets each ImportID once it is durable, so no two runs share an epoch.
	router          *bulkRouter
	mutex           sync.Mutex
	hasUnsavedSlots bool
}

// makeImportID returns the first epoch of a new import, and never 0.
func makeImportID() keyspace.ImportID { return keyspace.ImportID(1+rand.Uint64N(math.MaxUint32)) << 32 }

func (p *planFile) saveChange(change func(*plan)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change(&p.plan)
	err := fsutil.WriteStateFile(p.path, formatVersion, p.plan)
	if err == nil {
		p.router.importID.Store(uint64(p.ImportID))
	}
	return err
}

// advanceEpoch makes the next write to each slot invalidate all delayed requests for it. It precedes
// each reset or deletion of markers, without which a slot would apply such a request again.
func (p *planFile) advanceEpoch() error { return p.saveChange(func(p *plan) { p.ImportID++ }) }

// recordEpochs saves each higher epoch of shards, and returns the highest ones.
func (p *planFile) recordEpochs(shards []*admin.Shard) ([]uint64, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	epochs := make([]uint64, len(shards))
	copy(epochs, p.ShardEpochs)
	for index, shard := range shards {
		epochs[index] = max(epochs[index], shard.ConfigEpoch)
	}
	if slices.Equal(epochs, p.ShardEpochs) {
		return epochs, nil
	}
	p.ShardEpochs = epochs
	return epochs, fsutil.WriteStateFile(p.path, formatVersion, p.plan)
}

func (p *planFile) addMovedSlots(slots slot.Set) error {
	if slots.IsEmpty() {
		return nil
	}
	return p.saveChange(func(p *plan) { p.MovedSlots = p.MovedSlots.Union(slots) })
}

// addSkippedKey adds all slots for a command without a key. They are durable after the next saveSkippedSlots or saveChange.
func (p *planFile) addSkippedKey(key []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.SkippedSlots
	if key == nil {
		p.SkippedSlots = slot.NewFullSet()
	} else {
		p.SkippedSlots.Add(slot.HashKey(key))
	}
	p.hasUnsavedSlots = p.hasUnsavedSlots || p.SkippedSlots != previous
}

// saveSkippedSlots precedes each record of progress after which a later run would not skip the same keys again.
func (p *planFile) saveSkippedSlots() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasUnsavedSlots {
		return nil
	}
	err := fsutil.WriteStateFile(p.path, formatVersion, p.plan)
	p.hasUnsavedSlots = err != nil
	return err
}
