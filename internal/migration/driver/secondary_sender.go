package driver

import (
	"context"
	"fmt"
	"sync"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

// stageRange makes another replica of the source stage a key range from a snapshot of its own. The sender
// proposes the chunks. They may have any index, because the change stream replays from the oldest.
const stageRange = transport.Method[rangeRequest, []protocol.Chunk]("export.stage_range")

type rangeRequest struct {
	exportRequest
	stagingTarget
	Start storage.Cursor `json:"start"`
	End   storage.Cursor `json:"end"`
	// EstimatedBytes is the size of the whole snapshot.
	EstimatedBytes int64 `json:"estimated_bytes"`
}

// secondarySenderError is any failure of stageRange.
type secondarySenderError struct{ error }

// sharedStagers lets the overlapping requests of a migration use one snapshot and one flow.
type sharedStagers struct {
	mutex   sync.Mutex
	byEpoch map[api.Epoch]*sharedStager
}

type sharedStager struct {
	open      func() (*partStager, error)
	userCount int
}

// acquire calls open unless a running request has. The caller calls release, also after an error.
func (s *sharedStagers) acquire(epoch api.Epoch, open func() (*partStager, error)) (_ *partStager, release func(), _ error) {
	s.mutex.Lock()
	shared := s.byEpoch[epoch]
	if shared == nil {
		shared = &sharedStager{open: sync.OnceValues(open)}
		s.byEpoch[epoch] = shared
	}
	shared.userCount++
	s.mutex.Unlock()
	stager, err := shared.open()
	return stager, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if shared.userCount--; shared.userCount > 0 {
			return
		}
		if delete(s.byEpoch, epoch); stager != nil {
			stager.logTotals("staged key ranges as the secondary sender")
			stager.snapshot.Close()
		}
	}, err
}

func (d *Driver) serveStageRange(ctx context.Context, request rangeRequest) ([]protocol.Chunk, error) {
	if len(request.Chain) == 0 {
		return nil, fmt.Errorf("the key range of migration %d has no recipient", request.ID)
	}
	failpoint.RunHook(StepStageRange, string(protocol.KindImportChunk))
	var chunks []protocol.Chunk
	if err := d.runExportTask(ctx, request.exportRequest, func(ctx context.Context, spec *api.MigrationSpec) error {
		stager, release, err := d.sharedStagers.acquire(spec.ID, func() (*partStager, error) { return d.openStager(ctx, spec, request.EstimatedBytes) })
		defer release()
		if err != nil {
			return err
		}
		tasks := func(yield func(concurrent.Task[protocol.Chunk]) bool) {
			for part := range stager.snapshot.IterateRange(spec.Slots, request.Start, request.End, int64(protocol.ChoosePartBytes(api.ImportLimit{}))) {
				if !yield(func(ctx context.Context) (protocol.Chunk, error) {
					return stager.stagePart(ctx, part, request.stagingTarget)
				}) {
					return
				}
			}
		}
		getLimit := func() int { return max(stager.flow.GetConcurrency()/protocol.SecondaryRangesInFlight, 1) }
		return concurrent.RunOrdered(ctx, tasks, getLimit, func(chunk protocol.Chunk) error {
			chunks = append(chunks, chunk)
			return nil
		})
	}); err != nil {
		return nil, err
	}
	return chunks, nil
}
