package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// A follower cannot refuse a log entry, so the leader polls it while import entries arrive.
	spacePollInterval = 20 * time.Millisecond
	spacePollTimeout  = time.Second
	// refusalDuration keeps a refusal until the source's next probe, although deleting the refused
	// table has freed some space.
	refusalDuration = time.Second
)

// getSpaceRefusal returns why a replica accepts no imported data, or "".
const getSpaceRefusal = transport.Method[api.Empty, string]("import.space")

// importSpace holds the latest refusal of any replica. It is safe for concurrent use.
type importSpace struct {
	// own is separate, so that the replicas never prolong each other's refusals.
	own, follower latestRefusal
	polls         rate.Sometimes
}

type latestRefusal struct{ atomic.Pointer[spaceRefusal] }

type spaceRefusal struct {
	message string
	madeAt  time.Time
}

func (r *latestRefusal) record(message string) { r.Store(&spaceRefusal{message, time.Now()}) }

// getMessage returns "" if the refusal is older than maxAge.
func (r *latestRefusal) getMessage(maxAge time.Duration) string {
	if refusal := r.Load(); refusal != nil && time.Since(refusal.madeAt) <= maxAge {
		return refusal.message
	}
	return ""
}

// checkBulkWrite precedes each write of imported data on this replica.
func (m *Mover) checkBulkWrite(class storage.BulkClass, byteCount int) error {
	err := m.shard.Store().CheckBulkWrite(class, int64(byteCount))
	if err != nil {
		m.space.own.record(fmt.Sprintf("replica %s has %v", m.config.Endpoint.GetAddress(), err))
	}
	return err
}

// isSpaceLow reports whether the space of an ended import is worth an early checkpoint.
func (m *Mover) isSpaceLow() bool {
	return m.shard.Store().MeasureSpareBytes(storage.BulkImport) < 0 || cmp.Or(m.space.own.getMessage(maxStagedDuration), m.space.follower.getMessage(maxStagedDuration)) != ""
}

func (m *Mover) findOwnRefusal(byteCount int) string {
	_ = m.checkBulkWrite(storage.BulkImport, byteCount) // It records the refusal.
	return m.space.own.getMessage(refusalDuration)
}

// checkImportSpace fails if entry begins or extends an import for which a replica has no space. It
// does not wait for the followers, and never refuses a cutover or a rollback.
func (m *Mover) checkImportSpace(entry *protocol.Entry) error {
	isGrowing := entry.Kind == protocol.KindBeginImport || entry.Kind == protocol.KindImportChunk ||
		entry.Kind == protocol.KindImportChanges && !entry.IsLast
	if !isGrowing {
		return nil
	}
	m.space.polls.Do(func() { m.startTask(m.pollFollowerSpace) })
	if refusal := cmp.Or(m.findOwnRefusal(len(entry.Payload)), m.space.follower.getMessage(refusalDuration)); refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

func (m *Mover) pollFollowerSpace() {
	ctx, cancel := context.WithTimeout(m.lifetime, spacePollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, follower := range m.listFollowers() {
		if follower.IsActive {
			calls.Go(func() {
				if refusal, err := getSpaceRefusal.Call(ctx, m.config.Endpoint, follower.Address, api.Empty{}); err == nil && refusal != "" {
					m.space.follower.record(refusal)
				}
			})
		}
	}
	calls.Wait()
}

func (m *Mover) serveSpaceRefusal(context.Context, api.Empty) (string, error) {
	return m.findOwnRefusal(0), nil
}

func (m *Mover) serveMeasureSpace(ctx context.Context, request api.SpaceRequest) (api.SpaceReport, error) {
	if err := m.checkShard(request.Shard); err != nil {
		return api.SpaceReport{}, err
	}
	var report api.SpaceReport
	if err := m.runTask(ctx, func(context.Context) error {
		store := m.shard.Store()
		report = api.SpaceReport{StoredBytes: store.EstimateBytes(request.Slots), SpareBytes: store.MeasureSpareBytes(storage.BulkImport)}
		return nil
	}); err != nil {
		return api.SpaceReport{}, err
	}
	return report, nil
}
