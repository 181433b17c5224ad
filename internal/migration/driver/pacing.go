package driver

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// minRateFactor is the lowest rate of a migration over that of the writes to its slots.
	minRateFactor = 2
	// writeRateWindow is the time over which those writes are averaged.
	writeRateWindow = 500 * time.Millisecond
)

// newExportFlow returns a flow that outpaces the writes to the slots of export epoch, up to maxRate unless that is 0.
func (d *Driver) newExportFlow(epoch api.Epoch, maxRate float64) *transfer.Flow {
	var mutex sync.Mutex
	var last protocol.Position
	var sampledAt time.Time
	var writeRate float64
	return d.config.Regulator.NewFlow(transfer.FlowOptions{MaxRate: maxRate, GetMinRate: func(int64) float64 {
		mutex.Lock()
		defer mutex.Unlock()
		if elapsed := time.Since(sampledAt); elapsed >= writeRateWindow {
			record, _ := d.getExport(epoch)
			writeRate = max(float64(record.Changes.ByteCount)-float64(last.ByteCount), 0) / elapsed.Seconds()
			last, sampledAt = record.Changes, time.Now()
		}
		return minRateFactor * writeRate
	}})
}

// waitToSend paces the changes of a stream that lags. The destination's leader passes them on to its followers. Those of
// a relief are only bounded by the batches in flight, because the probes of an overloaded leader are late whatever it sends.
func (x *export) waitToSend(ctx context.Context, entry *protocol.Entry) error {
	if recipients := x.recipients.Load(); entry.IsBehind && recipients != nil && (!x.spec.IsUrgent || entry.IsAwaitingRelease) {
		return x.changeFlow.WaitToSend(ctx, len(entry.Payload), *recipients...)
	}
	return nil
}

// observeRecipients takes each acknowledgement of the destination.
func (x *export) observeRecipients(ack *routedAck) {
	if ack.Leader != "" {
		x.recipients.Store(new(protocol.ListHealthyReplicas(ack.Leader, ack.Followers)))
	}
}

func (x *export) GetTransferLimit() string {
	if limit := x.snapshotLimit.Load(); limit != nil {
		return *limit
	}
	return x.changeFlow.GetLimit()
}

// getSnapshotLimit asks the sender of a snapshot for transfer.Flow.GetLimit.
const getSnapshotLimit = transport.Method[exportRequest, string]("export.snapshot_limit")

func (d *Driver) serveSnapshotLimit(_ context.Context, request exportRequest) (string, error) {
	if flow, isSending := d.snapshotFlows.Load(request.ID); isSending {
		return flow.(*transfer.Flow).GetLimit(), nil
	}
	return "", nil
}

// watchSnapshotLimit polls sender, or this replica if that is empty, until ctx ends.
func (x *export) watchSnapshotLimit(ctx context.Context, sender string) {
	defer x.snapshotLimit.Store(nil)
	endpoint := x.driver.config.Endpoint
	for clock.Sleep(ctx, senderCheckInterval) == nil {
		if limit, err := getSnapshotLimit.Call(ctx, endpoint, cmp.Or(sender, endpoint.GetAddress()), exportRequest{x.spec.Source, x.spec.ID}); err == nil {
			x.snapshotLimit.Store(&limit)
		}
	}
}

func (x *export) PauseBulkWork(duration time.Duration) {
	addresses := append(x.driver.listPeers(), x.driver.config.Endpoint.GetAddress())
	if recipients := x.recipients.Load(); recipients != nil {
		addresses = append(addresses, *recipients...)
	}
	x.driver.config.Regulator.PauseWork(addresses, duration)
}
