package driver

import (
	"context"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

// inquiryDelay is how long a request waits for an Activate that is already on its way, before the
// destination asks the source.
const inquiryDelay = 5 * time.Millisecond

type exportRequest struct {
	Source api.ShardID `json:"source"`
	ID     api.Epoch   `json:"id"`
}

// getExportOutcome returns the export's committed record if it has an outcome, and otherwise nil.
const getExportOutcome = transport.Method[exportRequest, *protocol.Export]("export.outcome")

// AwaitImport implements shard.OwnershipMachine.
func (d *Driver) AwaitImport(id slot.ID, deadline time.Time) {
	spec, ended := d.findImport(id)
	if ended == nil {
		return
	}
	timer := time.NewTimer(min(inquiryDelay, time.Until(deadline)))
	defer timer.Stop()
	select {
	case <-ended:
		return
	case <-timer.C:
	}
	timer.Reset(time.Until(deadline))
	answered := d.inquiries.DoChan(strconv.FormatUint(uint64(spec.ID), 10), func() (any, error) {
		return nil, d.fetchOutcome(spec)
	})
	select {
	case <-ended:
	case <-answered:
	case <-timer.C:
	}
}

// ResolveOwnership implements shard.OwnershipMachine.
func (d *Driver) ResolveOwnership(slots slot.Set) (unresolved slot.Set) {
	type inquiry struct {
		spec   *api.MigrationSpec
		ended  <-chan struct{}
		result chan error
	}
	var inquiries []inquiry
	remaining := slots.Intersect(d.shard.GetImportingSlots())
	for id, isFound := remaining.FindNext(0); isFound; id, isFound = remaining.FindNext(id + 1) {
		spec, ended := d.findImport(id)
		if spec != nil {
			remaining = remaining.Subtract(spec.Slots)
		}
		if ended != nil {
			result := make(chan error, 1)
			// A call that is shared through d.inquiries may have been answered before the handoff.
			go func() { result <- d.fetchOutcome(spec) }()
			inquiries = append(inquiries, inquiry{spec, ended, result})
		}
	}
	for _, pending := range inquiries {
		select {
		case <-pending.ended:
		case err := <-pending.result:
			if err != nil {
				unresolved = unresolved.Union(pending.spec.Slots)
			}
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return unresolved.Intersect(d.state.GetImportingSlots()).Union(d.state.GetSuspendedSlots()).Intersect(slots)
}

// findImport returns the import of slot id, if any, and a channel that is closed at its end.
// The channel is nil while the snapshot is incomplete: the source then still owns the slot.
func (d *Driver) findImport(id slot.ID) (*api.MigrationSpec, <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	record, isImporting := d.state.FindImport(id)
	if !isImporting || !record.Progress.IsSnapshotComplete {
		return record.Spec, nil
	}
	if d.importEnded[record.Spec.ID] == nil {
		d.importEnded[record.Spec.ID] = make(chan struct{})
	}
	return record.Spec, d.importEnded[record.Spec.ID]
}

// fetchOutcome commits the source's outcome here, if it has one.
func (d *Driver) fetchOutcome(spec *api.MigrationSpec) error {
	ctx, cancel := context.WithTimeout(d.lifetime, shard.MaxHold)
	defer cancel()
	record, err := getExportOutcome.CallLeader(ctx, d.getPeerGroup(spec.Source, spec.SourcePeers), exportRequest{spec.Source, spec.ID})
	if err == nil && record != nil {
		_, err = d.commitEntry(ctx, record.NewOutcomeEntry())
	}
	return err
}

func (d *Driver) serveExportOutcome(_ context.Context, request exportRequest) (*protocol.Export, error) {
	if err := d.checkShard(request.Source); err != nil {
		return nil, err
	}
	if record, isRecorded := d.getExport(request.ID); isRecorded && !record.IsLive() {
		return &record, nil
	}
	// Any replica can prove an outcome, but a follower may lag behind one.
	_, err := d.getLeader()
	return nil, err
}
