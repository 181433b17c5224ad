package replica

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"sync"

	"github.com/slotkv/slotkv/internal/base/fsutil"
)

// resumptionRegistry keeps resumption counts for the voters that have missed their announcement.
type resumptionRegistry struct {
	path   string
	logger *slog.Logger

	mutex sync.Mutex
	// counts is indexed by group ID and then by member ID.
	counts         map[uint64]map[uint64]uint64
	hasWriteFailed bool
}

// openResumptionRegistry continues without a damaged file, because the replicas repeat their counts while a member is missing.
func openResumptionRegistry(path string, logger *slog.Logger) *resumptionRegistry {
	registry := &resumptionRegistry{path: path, logger: logger, counts: map[uint64]map[uint64]uint64{}}
	if err := fsutil.ReadStateFile(path, resumptionCountsFormat, &registry.counts); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("recovering the resumption counts from the replicas", "error", err)
	}
	return registry
}

// exchangeCounts returns the highest counts of groupID, including reported. The next call repeats a failed write.
func (g *resumptionRegistry) exchangeCounts(groupID uint64, reported map[uint64]uint64) map[uint64]uint64 {
	if groupID == 0 {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	highest := map[uint64]uint64{}
	maps.Copy(highest, g.counts[groupID])
	for memberID, count := range reported {
		highest[memberID] = max(highest[memberID], count)
	}
	if g.hasWriteFailed || !maps.Equal(highest, g.counts[groupID]) {
		g.counts[groupID] = highest
		err := fsutil.WriteStateFile(g.path, resumptionCountsFormat, g.counts)
		if err != nil && !g.hasWriteFailed {
			g.logger.Warn("cannot store the resumption counts of the replicas", "error", err)
		}
		g.hasWriteFailed = err != nil
	}
	return highest
}

func (g *resumptionRegistry) exportCounts() (messages []registryMessage) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for groupID, counts := range g.counts {
		messages = append(messages, registryMessage{GroupID: groupID, ResumptionCounts: counts})
	}
	return messages
}
