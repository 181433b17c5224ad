package driver

import (
	"bytes"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage"
)

// LoadOwnership implements shard.OwnershipMachine.
func (m *Mover) LoadOwnership() error {
	snapshot := m.shard.Store().TakeSnapshot(slot.Set{})
	defer snapshot.Close()
	records := snapshot.NewIterator(storage.MetadataSlot, []byte(recordPrefix), []byte(recordPrefixEnd))
	defer records.Close()
	state, err := protocol.LoadState(&stateStore{mover: m}, func(yield func(string, []byte) bool) {
		for records.First(); records.Valid() && yield(string(records.Key()[len(recordPrefix):]), bytes.Clone(records.Value())); {
			records.Next()
		}
	})
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = state
	for _, status := range state.ListMigrations() {
		m.publishOwner(&status)
	}
	m.publishState()
	return nil
}

// ApplyOwnershipEntry implements shard.OwnershipMachine. It returns a protocol.Ack.
func (m *Mover) ApplyOwnershipEntry(index uint64, payload []byte) any {
	entry, err := protocol.DecodeEntry(payload)
	if err != nil {
		panic(fmt.Errorf("apply index %d: %w", index, err))
	}
	if entry.Kind == protocol.KindDiscard && m.isSpaceLow() {
		m.shard.GetReplica().DiscardLog(index) // The log and the dirty records still hold the import.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ack := m.state.Apply(index, entry)
	switch entry.Kind {
	case protocol.KindImportChunk, protocol.KindImportChanges:
		return ack
	case protocol.KindInitialize:
		m.config.View.ObserveOwnership(*entry.Slots, m.shard.ID(), api.InitialEpoch)
	case protocol.KindHandoff, protocol.KindActivate:
		status, _ := m.state.GetMigration(entry.Epoch)
		m.publishOwner(&status)
	}
	m.notifyExport(entry.Epoch)
	m.publishState()
	return ack
}

// ObserveEffects implements shard.OwnershipMachine.
func (m *Mover) ObserveEffects(index uint64, effects storage.Effects) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.RecordEffects(index, func(spec *api.MigrationSpec) (writeCount, byteCount uint64) {
		driver := m.exports[spec.ID]
		for group := range effects.IterateGroups() {
			if spec.Slots.Contains(group.Slot) {
				writeCount++
				byteCount += uint64(len(group.Effects))
				if driver != nil {
					driver.slotWriteCounts[group.Slot]++
				}
			} else if isScriptLoad(group) {
				m.lastScriptLoadIndex = index
			}
		}
		return writeCount, byteCount
	})
}

// StartLeading implements shard.OwnershipMachine.
func (m *Mover) StartLeading(leader *shard.Leader) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.state.IsInitialized() && !m.config.InitialSlots.IsEmpty() {
		// If this leader term does not commit the entry, the next one proposes it again.
		entry := &protocol.Entry{Kind: protocol.KindInitialize, Slots: &m.config.InitialSlots}
		leader.Propose(encodeProposal(entry), func(replica.Outcome, any) {})
	}
	m.leader, m.exports = leader, map[api.Epoch]*export{}
	for _, epoch := range m.state.ListExportEpochs() {
		m.notifyExport(epoch)
	}
	m.watchRequests()
}

// GetRetainedIndex implements shard.OwnershipMachine.
func (m *Mover) GetRetainedIndex() uint64 { return m.retainedIndex.Load() }

// notifyExport starts, wakes or stops the driver of epoch to match its record. m.mutex is held.
func (m *Mover) notifyExport(epoch api.Epoch) {
	record, isRecorded := m.state.GetExport(epoch)
	driver := m.exports[epoch]
	switch {
	case driver != nil && (!isRecorded || driver.lifetime.Err() != nil):
		driver.cancel()
		delete(m.exports, epoch)
	case driver != nil && !record.IsLive():
		go driver.runEvent(driver.lifetime, (*protocol.Exporter).HandleRecordChange)
	case driver == nil && isRecorded && m.leader != nil && m.leader.Context().Err() == nil:
		m.exports[epoch] = newExport(m, m.leader, record)
		go m.startTask(m.exports[epoch].run)
	}
}

// publishOwner tells the routing view of a committed handoff.
func (m *Mover) publishOwner(status *api.Migration) {
	if status.State == api.MigrationHandedOff || status.State == api.MigrationSucceeded {
		m.config.View.ObserveOwnership(status.Slots, status.Destination, status.ID)
	}
}

// publishState passes the state on to everything that reads it without m.mutex, which is held.
func (m *Mover) publishState() {
	m.retainedIndex.Store(m.state.GetRetainedIndex())
	m.importLimiter.setLimit(m.state.ImportLimit())
	m.shard.SetSlots(m.state.GetOwnedSlots(), m.state.GetImportingSlots())
	m.watchRequests()
	for epoch, ended := range m.importEnded {
		if _, isLive := m.state.GetImport(epoch); !isLive {
			close(ended)
			delete(m.importEnded, epoch)
		}
	}
}
