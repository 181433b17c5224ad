package driver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

// Chunks commit in key order, so many parts may be staged behind a slow one. Each replica of the source remembers what it
// has staged, and the transfer that follows a failure proposes those parts instead of sending their keys again. A chunk
// may come from any snapshot, because the change stream replays from the oldest.
const (
	// maxStagedPartAge exceeds a failover, and is shorter than the replacement of a replica that holds the tables.
	maxStagedPartAge = 30 * time.Second
	// stagedPartsTimeout is what a silent replica of the source costs a transfer that resumes.
	stagedPartsTimeout = 200 * time.Millisecond

	listStagedParts = transport.Method[exportRequest, []stagedPart]("export.staged_parts")
)

// stagedPart is a key range whose tables the replicas in Holders have synced.
type stagedPart struct {
	Start   storage.Cursor `json:"start"`
	End     storage.Cursor `json:"end"`
	Chunk   protocol.Chunk `json:"chunk"`
	Holders []string       `json:"holders"`
}

// stagedPartTable is safe for concurrent use.
type stagedPartTable struct {
	mutex   sync.Mutex
	records []stagedPartRecord
	// reusedAt holds the payloads of the chunks that this replica has proposed again. The destination may have refused one for a lost table.
	reusedAt map[string]time.Time
}

type stagedPartRecord struct {
	stagedPart
	spec     *api.MigrationSpec
	stagedAt time.Time
}

func (t *stagedPartTable) addPart(spec *api.MigrationSpec, part stagedPart) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.records = append(slices.DeleteFunc(t.records, stagedPartRecord.isExpired), stagedPartRecord{part, spec, time.Now()})
}

func (r stagedPartRecord) isExpired() bool { return time.Since(r.stagedAt) > maxStagedPartAge }

func (t *stagedPartTable) listParts(spec *api.MigrationSpec) (parts []stagedPart) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, record := range t.records {
		if !record.isExpired() && record.spec.IsSameMigration(spec) {
			parts = append(parts, record.stagedPart)
		}
	}
	return parts
}

func (t *stagedPartTable) markReused(chunk protocol.Chunk) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.reusedAt, func(_ string, at time.Time) bool { return time.Since(at) > maxStagedPartAge })
	t.reusedAt[string(chunk.Data)] = time.Now()
}

func (t *stagedPartTable) wasReused(chunk protocol.Chunk) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.reusedAt[string(chunk.Data)].IsZero()
}

func (d *Driver) serveStagedParts(_ context.Context, request exportRequest) ([]stagedPart, error) {
	record, isRecorded := d.getExport(request.ID)
	if err := d.checkShard(request.Source); err != nil || !isRecorded {
		return nil, err
	}
	return d.stagedParts.listParts(record.Spec), nil
}

// collectStagedParts returns disjoint parts from start on, in key order, that the destination's leader and a majority of its voters hold.
func (t *snapshotTransfer) collectStagedParts(ctx context.Context, start storage.Cursor) (disjoint []stagedPart) {
	if !t.mayHaveStagedParts {
		t.mayHaveStagedParts = true
		return nil
	}
	d := t.driver
	ctx, cancel := context.WithTimeout(ctx, stagedPartsTimeout)
	defer cancel()
	parts := slices.Concat(append(concurrent.Map(d.listPeers(), -1, func(address string) []stagedPart {
		parts, _ := listStagedParts.Call(ctx, d.config.Endpoint, address, exportRequest{t.spec.Source, t.spec.ID}) // Their keys are sent again.
		return parts
	}), d.stagedParts.listParts(t.spec))...)
	slices.SortStableFunc(parts, func(a, b stagedPart) int { return a.Start.Compare(b.Start) })
	for _, part := range parts {
		if part.Start.Compare(start) >= 0 && t.route.IsDurableOn(part.Holders) && !d.stagedParts.wasReused(part.Chunk) {
			disjoint, start = append(disjoint, part), part.End
		}
	}
	return disjoint
}
