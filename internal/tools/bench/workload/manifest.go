package workload

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/slotkv/slotkv/internal/base/slot"
)

const (
	// manifestVersion must rise whenever a seed produces different data.
	manifestVersion    = 1
	manifestIncomplete = "loading"
)

// manifest is the key that describes the loaded data. It is set to manifestIncomplete
// before the first record is written, so an interrupted load is never reused.
type manifest struct {
	// records has one record, whose slot depends on no setting.
	records *population
	// description is followed by the data seed in the stored text.
	description string
	storedText  string
	isAbsent    bool
}

func newManifest(config Config) *manifest {
	return &manifest{
		records: newPopulation(config, "manifest", 1, slot.NewFullSet()),
		description: fmt.Sprintf("version=%d players=%d shape=%s profile=%d slots=%s hot=%s seed=",
			manifestVersion, config.RecordCount, config.Shape, config.ValueBytes, config.Slots, config.HotSlots),
	}
}

// IsReusable reports whether the workload has a manifest, which the other methods of this file require.
func (w *Workload) IsReusable() bool { return w.manifest != nil }

// NewManifestReadSource returns the read that must precede FindLoadedSeed and the load.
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

// FindLoadedSeed returns the Config.DataSeed of a complete load with this workload's settings.
func (w *Workload) FindLoadedSeed() (seed uint64, isFound bool) {
	text, isMatch := strings.CutPrefix(w.manifest.storedText, w.manifest.description)
	seed, err := strconv.ParseUint(text, 10, 64)
	return seed, isMatch && err == nil
}

// NewManifestWriteSource returns the write that precedes the load or, if isComplete, follows it.
func (w *Workload) NewManifestWriteSource(isComplete bool) Source {
	m, text := w.manifest, manifestIncomplete
	if isComplete {
		text = m.description + strconv.FormatUint(w.Config.DataSeed, 10)
	}
	return newSingleSource(newLoadKind(m.records, func(e *Encoder, _ *Operation) {
		e.beginKeyCommand("SET", m.records, 0, "", 1)
		e.WriteBulkString(text)
	}, expectLoaded))
}

func newSingleSource(kind *Kind) Source {
	var isTaken atomic.Bool
	return func(operation *Operation, _ *rand.Rand) bool {
		operation.reset(kind, 0, 0)
		return !isTaken.Swap(true)
	}
}
