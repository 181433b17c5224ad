package driver

import (
	"bytes"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// LoadOwnership implements shard.OwnershipMachine.
func (d *Driver) LoadOwnership() error {
	snapshot := d.shard.Store().TakeSnapshot(slot.Set{})
	defer snapshot.Close()
	scripts, err := loadStagedScripts(snapshot)
	if err != nil {
		return err
	}
	records := snapshot.NewIterator(storage.MetadataSlot, []byte(recordPrefix), []byte(recordPrefixEnd))
	defer records.Close()
	state, err := protocol.LoadState(&stateStore{driver: d, stagedScripts: scripts}, func(yield func(string, []byte) bool) {
		for records.First(); records.Valid() && yield(string(records.Key()[len(recordPrefix):]), bytes.Clone(records.Value())); {
			records.Next()
		}
	})
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state = state
	for _, status := range state.ListMigrations() {
		d.publishOwner(&status)
	}
	d.publishState()
	return nil
}

// ApplyOwnershipEntry implements shard.OwnershipMachine. It returns a protocol.Ack.
func (d *Driver) ApplyOwnershipEntry(index uint64, timestamp hlc.Timestamp, payload []byte) any {
	entry, err := protocol.DecodeEntry(payload)
	if err != nil {
		panic(fmt.Errorf("apply index %d: %w", index, err))
	}
	entry.Timestamp = timestamp
	if entry.Kind == protocol.KindDiscard && d.isSpaceLow() {
		d.shard.GetReplica().DiscardLog(index) // The log and the dirty records still hold the import.
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	ack := d.state.Apply(index, entry)
	switch entry.Kind {
	case protocol.KindImportChunk, protocol.KindImportChanges:
		if entry.Kind == protocol.KindImportChunk && entry.IsLast {
			d.shard.Store().SetImporting(d.state.HasGrowingImport())
		}
		return ack
	case protocol.KindInitialize:
		d.config.View.ObserveOwnership(*entry.Slots, d.shard.ID(), api.InitialEpoch)
	case protocol.KindRepairOwnership:
		defer d.releaseRepairedSlots(entry)
		for _, epoch := range d.state.ListExportEpochs() {
			d.notifyExport(epoch)
		}
	case protocol.KindHandoff, protocol.KindActivate:
		status, _ := d.state.GetMigration(entry.Epoch)
		if d.publishOwner(&status); d.isRecovered && entry.Kind == protocol.KindActivate && ack.Rejection == "" {
			d.holdOutdatedSlots(d.config.View.Export().Slots)
		}
	}
	d.notifyExport(entry.Epoch)
	d.publishState()
	return ack
}

// ObserveEffects implements shard.OwnershipMachine.
func (d *Driver) ObserveEffects(index uint64, effects effects.Effects) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.state.RecordEffects(index, func(spec *api.MigrationSpec) (writeCount, byteCount uint64) {
		driver := d.exports[spec.ID]
		for group := range effects.IterateGroups() {
			if spec.Slots.Contains(group.Slot) {
				writeCount++
				byteCount += uint64(len(group.Effects))
				if driver != nil {
					driver.slotWriteCounts[group.Slot]++
				}
			} else if group.Slot == storage.ScriptSlot {
				d.lastScriptLoadIndex = index
			}
		}
		return writeCount, byteCount
	})
}

// StartLeading implements shard.OwnershipMachine.
func (d *Driver) StartLeading(leader *shard.Leader) {
	status := d.shard.GetReplica().GetStatus()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// After a forced recovery, RepairOwnership grants the current slots instead.
	if !d.state.IsInitialized() && !d.config.InitialSlots.IsEmpty() && !status.IsRecovered {
		// If this leader term does not commit the entry, the next one proposes it again.
		entry := &protocol.Entry{Kind: protocol.KindInitialize, Slots: &d.config.InitialSlots}
		leader.Propose(d.encodeProposal(*entry), func(replica.Outcome, any) {})
	}
	d.leader, d.exports = leader, map[api.Epoch]*export{}
	if d.isRecovered = status.RepairsOwnership; d.isRecovered {
		d.prepareRecoveredLeader(status)
	}
	for _, epoch := range d.state.ListExportEpochs() {
		d.notifyExport(epoch)
	}
	d.watchRequests()
}

// GetRetainedIndex implements shard.OwnershipMachine.
func (d *Driver) GetRetainedIndex() uint64 {
	if d.isArchiveLogReleased.Load() {
		return d.retainedIndex.Load()
	}
	return min(d.retainedIndex.Load(), d.GetArchiveState().GetRetainedIndex())
}

// notifyExport starts, wakes or stops the driver of epoch to match its record. d.mutex is held.
func (d *Driver) notifyExport(epoch api.Epoch) {
	record, isRecorded := d.state.GetExport(epoch)
	driver := d.exports[epoch]
	switch {
	case driver != nil && (!isRecorded || driver.lifetime.Err() != nil):
		driver.cancel()
		delete(d.exports, epoch)
	case driver != nil && (!record.IsLive() || record.IsReleased):
		go driver.runEvent(driver.lifetime, (*protocol.Exporter).HandleRecordChange)
	case driver == nil && isRecorded && d.leader != nil && d.leader.Context().Err() == nil:
		d.exports[epoch] = newExport(d, d.leader, record)
		go d.startTask(d.exports[epoch].run)
	}
}

// publishOwner tells the routing view of a committed handoff.
func (d *Driver) publishOwner(status *api.Migration) {
	if status.State == api.MigrationHandedOff || status.State == api.MigrationSucceeded {
		d.config.View.ObserveOwnership(status.Slots, status.Destination, status.ID)
	}
}

// publishState passes the state on to everything that reads it without d.mutex, which is held.
func (d *Driver) publishState() {
	d.retainedIndex.Store(d.state.GetRetainedIndex())
	d.archiveState.Store(d.state.GetArchiveState())
	d.importLimiter.setLimit(d.state.ImportLimit())
	importing := d.state.GetImportingSlots()
	d.publishCatalog()
	d.shard.SetSlots(d.state.GetOwnedSlots(), importing)
	d.shard.Store().SetImporting(d.state.HasGrowingImport())
	d.watchRequests()
	for epoch, ended := range d.importEnded {
		if _, isLive := d.state.GetImport(epoch); !isLive {
			close(ended)
			delete(d.importEnded, epoch)
		}
	}
}
