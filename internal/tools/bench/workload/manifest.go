package workload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// manifestVersion must rise whenever a seed produces different data.
	manifestVersion = 2
	// checkpointInterval is the number of loaded players after which the manifest is updated.
	checkpointInterval = 32
	progressFormat     = "seed=%d loaded=%d"
)

// manifest is the key that describes the loaded data, and counts the leading players that are completely loaded.
// A lower count than the true one is always safe, so its writes need no order.
type manifest struct {
	// records has one record, whose slot depends only on the key prefix.
	records *population
	// description is followed by the data seed and that count in the stored text.
	description string
	storedText  string
	isAbsent    bool
}

func newManifest(config Config) *manifest {
	keyConfig := Config{KeyPrefix: config.KeyPrefix, FirstPosition: int(slot.HashKey([]byte(config.KeyPrefix)))}
	return &manifest{
		records: newPopulation(keyConfig, "manifest", 1, slot.NewFullSet()),
		description: fmt.Sprintf("version=%d players=%d first=%d shape=%s profile=%d slots=%s hot=%s per-hot-slot=%d ", manifestVersion,
			config.RecordCount, config.FirstPosition, config.Shape, config.ValueBytes, config.Slots, config.HotSlots, config.HotRecordsPerSlot),
	}
}

// IsReusable reports whether the workload has a manifest, which the other methods of this file require.
func (w *Workload) IsReusable() bool { return w.manifest != nil }

// NewManifestReadSource returns the read that must precede FindEarlierLoad and the load.
func (w *Workload) NewManifestReadSource() Source {
	m := w.manifest
	return newSingleSource(&Kind{
		Name: "read-manifest", records: m.records,
		encode: func(e *Encoder, _ *Operation) { e.beginKeyCommand("GET", m.records, 0, "", 0) },
		check: func(_ *Operation, replies *replyCursor) error {
			if m.isAbsent = replies.skipNull(); !m.isAbsent {
				m.storedText = string(replies.readBulk())
			}
			return nil
		},
	})
}

// CountPlayers includes those in hot slots.
func (w *Workload) CountPlayers() int { return int(w.records.count) }

// FindEarlierLoad returns the Config.DataSeed of a load with this workload's settings, and the number of its players, or 0.
func (w *Workload) FindEarlierLoad() (dataSeed uint64, loadedCount int) {
	text, isMatch := strings.CutPrefix(w.manifest.storedText, w.manifest.description)
	if _, err := fmt.Sscanf(text, progressFormat, &dataSeed, &loadedCount); !isMatch || err != nil {
		return 0, 0
	}
	return dataSeed, min(max(loadedCount, 0), w.CountPlayers())
}

func (w *Workload) newManifestWriteKind(loadedCount int) *Kind {
	m := w.manifest
	return newLoadKind(m.records, func(e *Encoder, _ *Operation) {
		e.beginKeyCommand("SET", m.records, 0, "", 1)
		e.WriteBulkString(m.description + fmt.Sprintf(progressFormat, w.Config.DataSeed, loadedCount))
	}, expectLoaded)
}

// NewManifestWriteSource returns the write that must precede and follow the load.
func (w *Workload) NewManifestWriteSource(loadedCount int) Source {
	return newSingleSource(w.newManifestWriteKind(loadedCount))
}

// NewResumedLoadSource adopts the state of the first keptCount players, loads all other records, and updates the manifest as it proceeds.
func (w *Workload) NewResumedLoadSource(keptCount int) Source {
	var mutex sync.Mutex
	isLoaded, loadedCount, storedCount := make([]bool, w.records.count), keptCount, keptCount
	players, nextLoad := w.datasets[0], w.NewLoadSource()
	trackedLoad := *players.load
	trackedLoad.check = func(o *Operation, replies *replyCursor) error {
		err := players.load.check(o, replies)
		mutex.Lock()
		defer mutex.Unlock()
		isLoaded[o.record] = err == nil && replies.err == nil
		for loadedCount < len(isLoaded) && isLoaded[loadedCount] {
			loadedCount++
		}
		return err
	}
	return func(operation *Operation, random *rand.Rand) bool {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case loadedCount >= storedCount+checkpointInterval:
			storedCount = loadedCount
			operation.reset(w.newManifestWriteKind(storedCount), 0, 0)
		case !nextLoad(operation, random):
			return false
		case operation.Kind == players.load && int(operation.record) < keptCount:
			operation.Kind = players.adopt
		case operation.Kind == players.load:
			operation.Kind = &trackedLoad
		}
		return true
	}
}

func newSingleSource(kind *Kind) Source {
	var isTaken atomic.Bool
	return func(operation *Operation, _ *rand.Rand) bool {
		operation.reset(kind, 0, 0)
		return !isTaken.Swap(true)
	}
}
