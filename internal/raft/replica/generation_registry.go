package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/base/fsutil"
	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const generationRegistryFormat = 1

// exchangeGeneration stores a record if it is the group's newest, and returns the newest. It does the same for each resumption count.
const exchangeGeneration = transport.Method[registryMessage, registryMessage]("raft/exchange-generation")

type registryMessage struct {
	core.GenerationRecord
	// GroupID and ResumptionCounts are from a core.Report. Releases before 0.4.0 ignore them.
	GroupID          uint64            `json:"group_id,omitzero"`
	ResumptionCounts map[uint64]uint64 `json:"resumption_counts,omitempty"`
}

// probeFromRegistry returns the reports of the replicas that answer the registry, by address.
const probeFromRegistry = transport.Method[groupProbe, map[string]core.Report]("raft/probe-group")

// exportRegistry returns the requests of exchangeGeneration that reproduce a registry.
const exportRegistry = transport.Method[struct{}, []registryMessage]("raft/export-registry")

// generationRegistry needs no consensus: a generation only grows, and one record is proof of it.
type generationRegistry struct {
	path    string
	mutex   sync.Mutex
	records map[string]core.GenerationRecord
}

// ServeGenerationRegistry makes endpoint one of Config.ListRegistries. It keeps the newest
// generation of each group that has had a forced recovery in the file at path, and the resumption counts beside it.
func ServeGenerationRegistry(endpoint *transport.Endpoint, path string, logger *slog.Logger) error {
	registry := &generationRegistry{path: path, records: map[string]core.GenerationRecord{}}
	if err := fsutil.ReadStateFile(path, generationRegistryFormat, &registry.records); errors.Is(err, fsutil.ErrCorruptStateFile) {
		logger.Error("recovering the generations from the groups' leaders", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	counts := openResumptionRegistry(filepath.Join(filepath.Dir(path), resumptionCountsFile), logger)
	exchangeGeneration.Handle(endpoint, func(ctx context.Context, request registryMessage) (answer registryMessage, err error) {
		answer.ResumptionCounts = counts.exchangeCounts(request.GroupID, request.ResumptionCounts)
		answer.GenerationRecord, err = registry.exchangeRecord(ctx, request.GenerationRecord)
		return answer, err
	})
	exportRegistry.Handle(endpoint, func(context.Context, struct{}) ([]registryMessage, error) {
		return append(registry.exportRecords(), counts.exportCounts()...), nil
	})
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

func (g *generationRegistry) exportRecords() (messages []registryMessage) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, record := range g.records {
		messages = append(messages, registryMessage{GenerationRecord: record})
	}
	return messages
}

// CopyRegistries adds the registries at addresses to the one that endpoint serves. It skips those that do not answer.
func CopyRegistries(ctx context.Context, endpoint *transport.Endpoint, addresses []string) error {
	exports := concurrent.Collect(addresses, len(addresses), func(address string) ([]registryMessage, error) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		return exportRegistry.Call(ctx, endpoint, address, struct{}{})
	})
	for _, messages := range exports {
		for _, message := range *messages {
			_, err := exchangeGeneration.CallWith(message, func(request []byte) ([]byte, error) {
				return endpoint.CallLocal(ctx, exchangeGeneration.Name(), request)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
