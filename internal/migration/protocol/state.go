package protocol

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// maxHistoryLength bounds the ended migrations that a shard remembers for status queries.
const maxHistoryLength = 128

// Store is the storage that State changes. All changes of one entry become durable together.
type Store interface {
	// PutRecord and DeleteRecord persist the ownership records, outside every slot's data.
	PutRecord(key string, value []byte)
	DeleteRecord(key string)
	// ClearSlots deletes all data of slots.
	ClearSlots(slots slot.Set)
	// InspectPayload measures the payload of entry. It fails if that is malformed or changes a slot
	// that spec does not move.
	InspectPayload(entry *Entry, spec *api.MigrationSpec) (Payload, error)
	ApplyPayload(entry *Entry, spec *api.MigrationSpec)
	// StageScripts keeps the scripts in the payloads of epoch from the shard's own, to which EndScriptStaging adds them if isActivated.
	StageScripts(epoch api.Epoch)
	EndScriptStaging(epoch api.Epoch, isActivated bool)
}

// Outcome is the source's decision. Its zero value means that the migration is live.
type Outcome struct {
	// State is MigrationHandedOff, MigrationCancelled or MigrationFailed.
	State     api.MigrationState    `json:"state,omitzero"`
	Message   string                `json:"message,omitzero"`
	DecidedAt time.Time             `json:"decided_at,omitzero"`
	Progress  api.MigrationProgress `json:"progress,omitzero"`
}

// Export is the source's record of a migration, from BeginExport or Abort until Purge.
type Export struct {
	// Spec is never modified.
	Spec *api.MigrationSpec `json:"spec"`
	// RetainedIndex is the last log index that the change stream does not need.
	RetainedIndex uint64  `json:"retained_index"`
	Outcome       Outcome `json:"outcome,omitzero"`
	// IsReleased is set by the Release of a prepared export.
	IsReleased bool `json:"is_released,omitzero"`
	// FinalIndex is the index of the committed Handoff's drain.
	FinalIndex uint64 `json:"final_index,omitzero"`
	// FinalChanges is the end of the change stream, which the destination had not received at Handoff.
	// It is replicated state, so any replica can complete the import without the log.
	FinalChanges FinalChanges `json:"final_changes,omitzero"`
	// Catalog is the shard's catalog at Handoff.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
	// HandoffTimestamp is the commit timestamp of the Handoff.
	HandoffTimestamp hlc.Timestamp `json:"handoff_timestamp,omitzero"`
	// Changes is the position of the last entry that changed the moving slots.
	Changes Position `json:"-"`
}

// FinalChanges are the changes after source log index Start. The zero value is none.
type FinalChanges struct {
	Start  uint64 `json:"start"`
	Data   []byte `json:"data"`
	Digest Digest `json:"digest"`
}

// IsLive reports whether neither Handoff nor Abort has applied.
func (e *Export) IsLive() bool { return e.Outcome.State == "" }

// IsHandedOff reports whether Handoff has applied.
func (e *Export) IsHandedOff() bool { return e.Outcome.State == api.MigrationHandedOff }

// NewOutcomeEntry returns the entry that tells the destination the outcome of an export that is
// no longer live. Only a committed record may be the receiver: it is the proof that Activate needs.
func (e *Export) NewOutcomeEntry() *Entry {
	if e.IsHandedOff() {
		return &Entry{
			Kind: KindActivate, Epoch: e.Spec.ID, Slots: &e.Spec.Slots, Index: e.FinalIndex, Outcome: e.Outcome,
			FinalChangesStart: e.FinalChanges.Start, Payload: e.FinalChanges.Data, Digest: e.FinalChanges.Digest, Catalog: e.Catalog,
			HandoffTimestamp: e.HandoffTimestamp,
		}
	}
	return &Entry{Kind: KindDiscard, Epoch: e.Spec.ID, Spec: e.Spec, Outcome: e.Outcome}
}

// Import is the destination's record of a migration, from BeginImport until Activate or Discard.
type Import struct {
	// Spec is never modified.
	Spec     *api.MigrationSpec
	Progress Progress
}

// State is the replicated ownership state of one shard. It is not safe for concurrent use.
type State struct {
	store         Store
	isInitialized bool
	owned         slot.Set
	// suspended are the owned slots of which another shard may have a newer copy, after a forced recovery.
	suspended slot.Set
	// highestEpochs holds, for each slot, the highest epoch of any migration that this shard has
	// begun or aborted. It fences late messages after their records are gone.
	highestEpochs  epochTable
	exports        map[api.Epoch]*Export
	imports        map[api.Epoch]*Import
	history        map[api.Epoch]*api.Migration
	importLimit    api.ImportLimit
	forgottenMoves ForgottenMoves
	catalog        catalog.Catalog
	archive        ArchiveState
}

// NewState returns the state of a shard with an empty log.
func NewState(store Store) *State {
	return &State{
		store:   store,
		exports: map[api.Epoch]*Export{},
		imports: map[api.Epoch]*Import{},
		history: map[api.Epoch]*api.Migration{},
	}
}

// IsInitialized reports whether the initial slots have been granted.
func (s *State) IsInitialized() bool { return s.isInitialized }

// GetOwnedSlots returns the slots that the shard may serve.
func (s *State) GetOwnedSlots() slot.Set { return s.owned.Subtract(s.suspended) }

// GetSuspendedSlots returns the slots that the shard stores, but may not serve until a repair finds their owner.
func (s *State) GetSuspendedSlots() slot.Set { return s.suspended }

// ImportLimit returns the limit that all imports of the shard share.
func (s *State) ImportLimit() api.ImportLimit { return s.importLimit }

// GetExport returns a copy of the export record of epoch.
func (s *State) GetExport(epoch api.Epoch) (Export, bool) {
	if export := s.exports[epoch]; export != nil {
		return *export, true
	}
	return Export{}, false
}

// ListExportEpochs returns the epochs of the export records in increasing order.
func (s *State) ListExportEpochs() []api.Epoch { return slices.Sorted(maps.Keys(s.exports)) }

// GetImport returns a copy of the import record of epoch.
func (s *State) GetImport(epoch api.Epoch) (Import, bool) {
	if record := s.imports[epoch]; record != nil {
		return *record, true
	}
	return Import{}, false
}

// FindImport returns a copy of the import record that covers id.
func (s *State) FindImport(id slot.ID) (Import, bool) {
	if record := s.findImport(id); record != nil {
		return *record, true
	}
	return Import{}, false
}

func (s *State) findImport(id slot.ID) *Import {
	for _, record := range s.imports {
		if id < slot.Count && record.Spec.Slots.Contains(id) {
			return record
		}
	}
	return nil
}

// HasImportEnded reports whether no entry can add to the import of epoch, which covers slot id.
func (s *State) HasImportEnded(epoch api.Epoch, id slot.ID) bool {
	return s.imports[epoch] == nil && s.highestEpochs[id] >= epoch
}

// GetImportingSlots returns the slots of all live imports.
func (s *State) GetImportingSlots() (slots slot.Set) {
	for _, record := range s.imports {
		slots = slots.Union(record.Spec.Slots)
	}
	return slots
}

// GetRetainedIndex returns the last log index that no live export needs.
func (s *State) GetRetainedIndex() uint64 {
	index := uint64(math.MaxUint64)
	for _, export := range s.exports {
		if export.IsLive() {
			index = min(index, export.RetainedIndex)
		}
	}
	return index
}

// RecordEffects advances the live exports over the client entry at index. measure returns the
// transactions of that entry on the given slots, and their size.
func (s *State) RecordEffects(index uint64, measure func(*api.MigrationSpec) (writeCount, byteCount uint64)) {
	for _, export := range s.exports {
		if !export.IsLive() {
			continue
		}
		if writeCount, byteCount := measure(export.Spec); writeCount > 0 {
			export.Changes = Position{index, export.Changes.WriteCount + writeCount, export.Changes.ByteCount + byteCount}
			s.saveChanges(export)
		}
	}
}

// GetMigration returns the status of epoch as far as the replicated state shows it.
func (s *State) GetMigration(epoch api.Epoch) (api.Migration, bool) {
	if export := s.exports[epoch]; export != nil {
		status := describeOutcome(export.Spec, export.Outcome)
		status.State, status.IsReleased = cmp.Or(status.State, api.MigrationConnecting), export.IsReleased
		return status, true
	}
	if record := s.imports[epoch]; record != nil {
		status := describeOutcome(record.Spec, Outcome{State: api.MigrationSnapshotting})
		if record.Progress.IsSnapshotComplete {
			status.State = api.MigrationReplicating
		}
		record.Progress.describe(&status.Progress)
		return status, true
	}
	if status := s.history[epoch]; status != nil {
		return *status, true
	}
	return api.Migration{}, false
}

// ListMigrations returns the status of every recorded migration, newest first.
func (s *State) ListMigrations() []api.Migration {
	epochs := slices.Concat(s.ListExportEpochs(), slices.Collect(maps.Keys(s.imports)), slices.Collect(maps.Keys(s.history)))
	slices.Sort(epochs)
	migrations := make([]api.Migration, 0, len(epochs))
	for _, epoch := range slices.Backward(epochs) {
		status, _ := s.GetMigration(epoch)
		migrations = append(migrations, status)
	}
	return migrations
}

func (p *Progress) describe(status *api.MigrationProgress) {
	status.SnapshotBytes = int64(p.SnapshotBytes)
	status.ChangeBytes = int64(p.Digest.ByteCount - p.SnapshotBytes)
}

func describeOutcome(spec *api.MigrationSpec, outcome Outcome) api.Migration {
	status := api.Migration{
		MigrationSpec: *spec, State: outcome.State, Message: outcome.Message,
		UpdatedAt: outcome.DecidedAt, Progress: outcome.Progress,
	}
	if status.Progress.RemainingSeconds = 0; status.UpdatedAt.IsZero() {
		status.UpdatedAt = spec.CreatedAt
	}
	return status
}

// describeEnd is describeOutcome once the destination has committed the outcome.
func describeEnd(spec *api.MigrationSpec, outcome Outcome) api.Migration {
	if outcome.State == api.MigrationHandedOff {
		outcome.State = api.MigrationSucceeded
	}
	return describeOutcome(spec, outcome)
}

func (s *State) addToHistory(spec *api.MigrationSpec, outcome Outcome) {
	status := describeEnd(spec, outcome)
	s.history[spec.ID] = &status
	s.store.PutRecord(formatRecordKey(historyPrefix, spec.ID), encodeJSON(&status))
}

// ForgottenMoves summarizes the successful migrations that the history has dropped.
type ForgottenMoves struct {
	Slots         slot.Set  `json:"slots"`
	LastDecidedAt time.Time `json:"last_decided_at"`
}

// GetForgottenMoves omits the migrations that were dropped below clusterversion.Release040.
func (s *State) GetForgottenMoves() ForgottenMoves { return s.forgottenMoves }

func (s *State) trimHistory(version clusterversion.Version) {
	for len(s.history) > maxHistoryLength {
		oldest := slices.Min(slices.Collect(maps.Keys(s.history)))
		if status, moves := s.history[oldest], &s.forgottenMoves; status.State == api.MigrationSucceeded && version >= clusterversion.Release040 {
			if moves.Slots = moves.Slots.Union(status.Slots); status.UpdatedAt.After(moves.LastDecidedAt) {
				moves.LastDecidedAt = status.UpdatedAt.UTC()
			}
			s.store.PutRecord(forgottenKey, encodeJSON(moves))
		}
		delete(s.history, oldest)
		s.store.DeleteRecord(formatRecordKey(historyPrefix, oldest))
	}
}
