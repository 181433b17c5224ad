package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	logSpaceInterval = 50 * time.Millisecond
	// minRetainedLogBytes is the retained log below which a rollback would free little.
	minRetainedLogBytes = 8 << 20
)

// watchLogSpace rolls the export back before the log that it retains fills a disk of the source. A disk that
// would have less space without that log than the export frees does not count, because the export is its remedy.
func (x *export) watchLogSpace() {
	d := x.driver
	for clock.Sleep(x.lifetime, logSpaceInterval) == nil {
		record, _ := d.getExport(x.spec.ID)
		if !record.IsLive() {
			return
		}
		retainedBytes := d.shard.GetReplica().CountLogBytesAfter(record.RetainedIndex)
		if retainedBytes < minRetainedLogBytes {
			continue
		}
		for address, report := range d.measureReplicaSpace(x.lifetime) {
			if report.SpareBytes < 0 && report.SpareBytes+retainedBytes > x.estimatedBytes {
				cause := fmt.Errorf("replica %s of the source has no disk space for more than %d bytes of retained log", address, retainedBytes)
				x.runEvent(x.lifetime, func(e *protocol.Exporter, now time.Time) { e.HandleSourceFailure(now, cause) })
			}
		}
	}
}

// measureReplicaSpace returns the reports of this replica and of the followers that answer, by peer address.
func (d *Driver) measureReplicaSpace(ctx context.Context) map[string]*api.SpaceReport {
	ctx, cancel := context.WithTimeout(ctx, spacePollTimeout)
	defer cancel()
	addresses := []string{d.config.Endpoint.GetAddress()}
	for _, follower := range d.listFollowers() {
		if follower.IsActive {
			addresses = append(addresses, follower.Address)
		}
	}
	return concurrent.Collect(addresses, len(addresses), func(address string) (api.SpaceReport, error) {
		return api.MeasureSpace.Call(ctx, d.config.Endpoint, address, api.SpaceRequest{Shard: d.shard.ID()})
	})
}
