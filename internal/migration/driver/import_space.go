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
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage/space"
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
func (d *Driver) checkBulkWrite(class space.BulkClass, byteCount int) error {
	err := d.shard.Store().CheckBulkWrite(class, int64(byteCount))
	if err != nil {
		d.space.own.record(fmt.Sprintf("replica %s has %v", d.config.Endpoint.GetAddress(), err))
	}
	return err
}

// isSpaceLow reports whether the space of an ended import is worth an early checkpoint.
func (d *Driver) isSpaceLow() bool {
	return d.shard.Store().MeasureSpareBytes(space.BulkImport) < 0 || cmp.Or(d.space.own.getMessage(staging.MaxStagedDuration), d.space.follower.getMessage(staging.MaxStagedDuration)) != ""
}

func (d *Driver) findOwnRefusal(byteCount int) string {
	_ = d.checkBulkWrite(space.BulkImport, byteCount) // It records the refusal.
	return d.space.own.getMessage(refusalDuration)
}

// checkImportSpace fails if entry begins or extends an import for which a replica has no space. It
// does not wait for the followers, and never refuses a cutover or a rollback.
func (d *Driver) checkImportSpace(entry *protocol.Entry) error {
	isGrowing := entry.Kind == protocol.KindBeginImport || entry.Kind == protocol.KindImportChunk ||
		entry.Kind == protocol.KindImportChanges && !entry.IsLast
	if !isGrowing {
		return nil
	}
	d.space.polls.Do(func() { d.startTask(d.pollFollowerSpace) })
	if refusal := cmp.Or(d.findOwnRefusal(len(entry.Payload)), d.space.follower.getMessage(refusalDuration)); refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

func (d *Driver) pollFollowerSpace() {
	ctx, cancel := context.WithTimeout(d.lifetime, spacePollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, follower := range d.listFollowers() {
		if follower.IsActive {
			calls.Go(func() {
				if refusal, err := getSpaceRefusal.Call(ctx, d.config.Endpoint, follower.Address, api.Empty{}); err == nil && refusal != "" {
					d.space.follower.record(refusal)
				}
			})
		}
	}
	calls.Wait()
}

func (d *Driver) serveSpaceRefusal(context.Context, api.Empty) (string, error) {
	return d.findOwnRefusal(0), nil
}

func (d *Driver) serveMeasureSpace(ctx context.Context, request api.SpaceRequest) (api.SpaceReport, error) {
	if err := d.checkShard(request.Shard); err != nil {
		return api.SpaceReport{}, err
	}
	var report api.SpaceReport
	if err := d.runTask(ctx, func(context.Context) error {
		store := d.shard.Store()
		report = api.SpaceReport{StoredBytes: store.EstimateBytes(request.Slots), SpareBytes: store.MeasureSpareBytes(space.BulkImport)}
		if !request.Slots.IsEmpty() { // Only admission needs it, and the other callers poll.
			report.FileSystemID = store.GetFileSystemID()
		}
		return nil
	}); err != nil {
		return api.SpaceReport{}, err
	}
	return report, nil
}
