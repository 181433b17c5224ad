package driver

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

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
	mutex sync.Mutex
	// own is separate, so that the replicas never prolong each other's refusals.
	own, follower spaceRefusal
	polledAt      time.Time
}

type spaceRefusal struct {
	message string
	madeAt  time.Time
}

func (s *importSpace) recordRefusal(refusal *spaceRefusal, message string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*refusal = spaceRefusal{message, time.Now()}
}

func (s *importSpace) getRecentRefusal(refusal *spaceRefusal) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(refusal.madeAt) > refusalDuration {
		return ""
	}
	return refusal.message
}

func (s *importSpace) hasRefusedWithin(duration time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(time.Since(s.own.madeAt), time.Since(s.follower.madeAt)) < duration
}

func (s *importSpace) beginPollIfDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDue := time.Since(s.polledAt) >= spacePollInterval
	if isDue {
		s.polledAt = time.Now()
	}
	return isDue
}

// checkBulkWrite precedes each write of imported data on this replica.
func (m *Mover) checkBulkWrite(class storage.BulkClass, byteCount int) error {
	err := m.shard.Store().CheckBulkWrite(class, int64(byteCount))
	if err != nil {
		m.space.recordRefusal(&m.space.own, fmt.Sprintf("replica %s has %v", m.config.Endpoint.GetAddress(), err))
	}
	return err
}

// isSpaceLow reports whether the space of an ended import is worth an early checkpoint.
func (m *Mover) isSpaceLow() bool {
	return m.shard.Store().MeasureSpareBytes(storage.BulkImport) < 0 || m.space.hasRefusedWithin(maxStagedDuration)
}

func (m *Mover) findOwnRefusal(byteCount int) string {
	_ = m.checkBulkWrite(storage.BulkImport, byteCount) // It records the refusal.
	return m.space.getRecentRefusal(&m.space.own)
}

// checkImportSpace fails if entry begins or extends an import for which a replica has no space. It
// does not wait for the followers, and never refuses a cutover or a rollback.
func (m *Mover) checkImportSpace(entry *protocol.Entry) error {
	isGrowing := entry.Kind == protocol.KindBeginImport || entry.Kind == protocol.KindImportChunk ||
		entry.Kind == protocol.KindImportChanges && !entry.IsLast
	if !isGrowing {
		return nil
	}
	if m.space.beginPollIfDue() {
		m.startTask(m.pollFollowerSpace)
	}
	for _, refusal := range []string{m.findOwnRefusal(len(entry.Payload)), m.space.getRecentRefusal(&m.space.follower)} {
		if refusal != "" {
			return errors.New(refusal)
		}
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
					m.space.recordRefusal(&m.space.follower, refusal)
				}
			})
		}
	}
	calls.Wait()
}

func (m *Mover) handleSpaceMethods() {
	api.MeasureSpace.Handle(m.config.Endpoint, m.serveMeasureSpace)
	getSpaceRefusal.Handle(m.config.Endpoint, m.serveSpaceRefusal)
}

func (m *Mover) unhandleSpaceMethods() {
	api.MeasureSpace.Unhandle(m.config.Endpoint)
	getSpaceRefusal.Unhandle(m.config.Endpoint)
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
