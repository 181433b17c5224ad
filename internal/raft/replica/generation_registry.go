package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"sync"

	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const generationRegistryFormat = 1

// exchangeGeneration stores a record if it is the group's newest, and returns the newest.
const exchangeGeneration = transport.Method[core.GenerationRecord, core.GenerationRecord]("raft/exchange-generation")

// probeFromRegistry returns the reports of the replicas that answer the registry, by address.
const probeFromRegistry = transport.Method[groupProbe, map[string]core.Report]("raft/probe-group")

// generationRegistry needs no consensus: a generation only grows, and one record is proof of it.
type generationRegistry struct {
	path    string
	mutex   sync.Mutex
	records map[string]core.GenerationRecord
}

// ServeGenerationRegistry makes endpoint one of the Config.Registries. It keeps the newest
// generation of each group that has had a forced recovery in the file at path.
func ServeGenerationRegistry(endpoint *transport.Endpoint, path string, logger *slog.Logger) error {
	registry := &generationRegistry{path: path, records: map[string]core.GenerationRecord{}}
	if err := fsutil.ReadStateFile(path, generationRegistryFormat, &registry.records); errors.Is(err, fsutil.ErrCorruptStateFile) {
		logger.Error("recovering the generations from the groups' leaders", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	exchangeGeneration.Handle(endpoint, registry.exchangeRecord)
	probeFromRegistry.Handle(endpoint, func(ctx context.Context, probe groupProbe) (map[string]core.Report, error) {
		return probe.send(ctx, endpoint, probeTimeout), nil
	})
	return nil
}

func (g *generationRegistry) exchangeRecord(_ context.Context, record core.GenerationRecord) (core.GenerationRecord, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if record.Generation > g.records[record.Group].Generation {
		updated := maps.Clone(g.records)
		updated[record.Group] = record
		if err := fsutil.WriteStateFile(g.path, generationRegistryFormat, updated); err != nil {
			return core.GenerationRecord{}, err
		}
		g.records = updated
	}
	return g.records[record.Group], nil
}
