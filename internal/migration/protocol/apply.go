package protocol

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Ack is the result of an entry. The destination returns one for each message of the source.
type Ack struct {
	// Rejection says why the entry changed nothing. It is empty if the entry applied, now or before.
	Rejection string `json:"rejection,omitzero"`
	// IsImportLost accompanies the rejection of an Activate that can never apply.
	IsImportLost bool `json:"is_import_lost,omitzero"`
	// IsImporting reports whether the entry's import is live; the remaining fields describe it.
	IsImporting bool     `json:"is_importing,omitzero"`
	Progress    Progress `json:"progress,omitzero"`
	// Limit is this import's share of the destination's import limit.
	Limit api.ImportLimit `json:"limit,omitzero"`
	// StagedBytes is what the destination's leader has received of tables, or admitted of chunks that the import
	// limit delays, committed or not. Apply never sets it.
	StagedBytes uint64 `json:"staged_bytes,omitzero"`
	// IsWarming postpones the hold. Apply never sets it; the destination's leader does, for a bounded
	// time, while it loads its cache.
	IsWarming bool `json:"is_warming,omitzero"`
}

var (
	errStaleEpoch  = errors.New("the shard has already seen this epoch or a later one on these slots")
	errNoExport    = errors.New("the export is not live")
	errNoImport    = errors.New("the import is not live")
	errImportLost  = errors.New("the destination has lost the import")
	errWrongCursor = errors.New("the entry does not start at the stored cursor")
)

// Apply applies the committed entry at index. Its effect depends on the replicated state only.
func (s *State) Apply(index uint64, entry *Entry) Ack {
	served := s.GetOwnedSlots()
	err := s.applyEntry(index, entry)
	s.updateArchiveState(index, entry, served)
	s.trimHistory(entry.ClusterVersion)
	ack := s.DescribeImport(entry.Epoch)
	if err != nil {
		ack.Rejection = fmt.Sprintf("%s of epoch %d rejected: %v", entry.Kind, entry.Epoch, err)
		ack.IsImportLost = errors.Is(err, errImportLost)
	}
	return ack
}

// DescribeImport returns the acknowledgement of an entry of epoch that changes nothing.
func (s *State) DescribeImport(epoch api.Epoch) Ack {
	record := s.imports[epoch]
	if record == nil {
		return Ack{}
	}
	return Ack{IsImporting: true, Progress: record.Progress, Limit: divideLimit(s.importLimit, len(s.imports))}
}

func (s *State) applyEntry(index uint64, entry *Entry) error {
	if entry.Spec != nil && entry.checksIdentity() {
		if err := s.checkIDIsUnused(entry.Spec); err != nil && entry.Kind == KindDiscard {
			s.raiseEpochs(entry) // The import has not begun, and its source may end the export.
			return nil
		} else if err != nil {
			return err
		}
	}
	switch entry.Kind {
	case KindInitialize:
		s.grantInitialSlots(*entry.Slots)
	case KindSetImportLimit:
		s.importLimit = entry.Limit
		s.store.PutRecord(importLimitKey, encodeJSON(entry.Limit))
	case KindRepairOwnership:
		s.repairOwnership(entry)
	case KindMergeCatalog:
		s.mergeCatalog(entry)
	case KindStartTimeline, KindAdvanceArchive:
		return s.advanceArchive(index, entry)
	case KindRetire:
		return s.retireShard()
	case KindBeginExport:
		return s.beginExport(index, entry, Outcome{})
	case KindAdvanceLog:
		return s.advanceLog(entry)
	case KindRelease:
		return s.releaseExport(index, entry)
	case KindHandoff:
		return s.handOff(entry)
	case KindAbort:
		return s.abortExport(index, entry)
	case KindPurge:
		return s.purgeExport(entry)
	case KindBeginImport:
		return s.beginImport(entry)
	case KindImportChunk, KindImportChanges:
		return s.importPayload(entry)
	case KindActivate:
		return s.activateImport(entry)
	case KindDiscard:
		s.discardImport(entry)
	}
	return nil
}

func (s *State) grantInitialSlots(slots slot.Set) {
	if !s.isInitialized {
		s.isInitialized = true
		s.setOwnedSlots(s.owned.Union(slots))
	}
}

// beginExport creates the export record, with outcome if Abort precedes BeginExport.
func (s *State) beginExport(index uint64, entry *Entry, outcome Outcome) error {
	spec := entry.Spec
	if s.exports[spec.ID] != nil {
		return nil
	}
	if !s.highestEpochs.isBelow(spec) {
		return errStaleEpoch
	}
	if err := s.checkExportable(spec.Slots); err != nil && outcome.State == "" {
		outcome = Outcome{State: api.MigrationFailed, Message: err.Error()}
	}
	s.raiseEpochs(entry)
	export := &Export{Spec: spec, RetainedIndex: index, Outcome: outcome, Changes: Position{Index: index}}
	s.exports[spec.ID] = export
	s.saveExport(export)
	s.saveChanges(export)
	return nil
}

func (s *State) checkExportable(slots slot.Set) error {
	if !s.owned.ContainsAll(slots) {
		return fmt.Errorf("the source does not own slots %s", slots.Subtract(s.owned))
	}
	for _, epoch := range s.ListExportEpochs() {
		if export := s.exports[epoch]; export.IsLive() && export.Spec.Slots.Overlaps(slots) {
			return fmt.Errorf("migration %d is exporting slots %s", epoch, export.Spec.Slots.Intersect(slots))
		}
	}
	return nil
}

func (s *State) advanceLog(entry *Entry) error {
	export := s.exports[entry.Epoch]
	if export == nil || !export.IsLive() {
		return errNoExport
	}
	export.RetainedIndex = max(export.RetainedIndex, entry.Index)
	s.saveExport(export)
	return nil
}

// handOff is the commit point of a migration.
func (s *State) handOff(entry *Entry) error {
	export := s.exports[entry.Epoch]
	if export == nil || !export.IsLive() {
		return errNoExport
	}
	if export.Changes.Index > entry.Index {
		return fmt.Errorf("the effect at index %d follows final index %d", export.Changes.Index, entry.Index)
	} else if export.IsAwaitingRelease() {
		return errNotReleased
	}
	export.Outcome, export.FinalIndex = entry.Outcome, entry.Index
	export.Outcome.State = api.MigrationHandedOff
	export.Catalog = s.catalog
	export.HandoffTimestamp = entry.Timestamp
	if entry.FinalChangesStart != 0 {
		export.FinalChanges = FinalChanges{entry.FinalChangesStart, bytes.Clone(entry.Payload), entry.Digest}
	}
	s.saveExport(export)
	s.setOwnedSlots(s.owned.Subtract(export.Spec.Slots))
	return nil
}

func (s *State) abortExport(index uint64, entry *Entry) error {
	outcome := entry.Outcome
	if outcome.State != api.MigrationCancelled {
		outcome.State = api.MigrationFailed
	}
	export := s.exports[entry.Epoch]
	switch {
	case export == nil:
		return s.beginExport(index, entry, outcome)
	case export.IsHandedOff():
		return errNoExport
	case export.IsLive():
		export.Outcome = outcome
		s.saveExport(export)
	}
	return nil
}

// purgeExport ends an export whose outcome the destination and the controller have committed.
func (s *State) purgeExport(entry *Entry) error {
	epoch := entry.Epoch
	export := s.exports[epoch]
	if export == nil {
		return nil
	}
	if export.IsLive() {
		return errors.New("the export has no outcome")
	}
	if export.IsHandedOff() {
		// A later migration may already be bringing some of the slots back.
		s.store.ClearSlots(export.Spec.Slots.Subtract(s.owned).Subtract(s.GetImportingSlots()).Subtract(s.findUnpurgedSlots(epoch)))
	}
	delete(s.exports, epoch)
	s.store.DeleteRecord(formatRecordKey(exportPrefix, epoch))
	s.store.DeleteRecord(formatRecordKey(changesPrefix, epoch))
	// The pause ended after the outcome was proposed.
	export.Outcome.Progress.PauseMicros = max(export.Outcome.Progress.PauseMicros, entry.Outcome.Progress.PauseMicros)
	s.addToHistory(export.Spec, export.Outcome)
	return nil
}

// findUnpurgedSlots returns the slots that exports after epoch have handed off. Their data stays
// until their own destination has activated.
func (s *State) findUnpurgedSlots(epoch api.Epoch) (slots slot.Set) {
	for _, export := range s.exports {
		if export.Spec.ID > epoch && export.IsHandedOff() {
			slots = slots.Union(export.Spec.Slots)
		}
	}
	return slots
}

func (s *State) beginImport(entry *Entry) error {
	spec := entry.Spec
	if s.imports[spec.ID] != nil {
		return s.checkIDIsUnused(spec)
	}
	if !s.highestEpochs.isBelow(spec) {
		return errStaleEpoch
	}
	if s.owned.Overlaps(spec.Slots) {
		return fmt.Errorf("the destination owns slots %s", s.owned.Intersect(spec.Slots))
	}
	s.raiseEpochs(entry)
	s.store.ClearSlots(spec.Slots)
	if entry.ClusterVersion.Supports(clusterversion.StagedScripts) {
		s.store.StageScripts(spec.ID)
	}
	s.imports[spec.ID] = &Import{Spec: spec}
	s.store.PutRecord(formatRecordKey(importPrefix, spec.ID), encodeJSON(spec))
	return nil
}

func (s *State) importPayload(entry *Entry) error {
	record := s.imports[entry.Epoch]
	if record == nil {
		return errNoImport
	}
	if !record.Progress.isContinuedBy(entry) {
		return errWrongCursor
	}
	if err := s.applyPayload(entry, record.Spec, record.Progress.Digest); err != nil {
		return err
	}
	record.Progress.advance(entry)
	s.store.PutRecord(formatRecordKey(progressPrefix, entry.Epoch), encodeJSON(&record.Progress))
	return nil
}

// applyPayload applies the payload of entry if it extends previous to the entry's digest.
func (s *State) applyPayload(entry *Entry, spec *api.MigrationSpec, previous Digest) error {
	payload, err := s.store.InspectPayload(entry, spec)
	if err != nil {
		return err
	}
	if digest := previous.extend(payload); digest != entry.Digest {
		return fmt.Errorf("the received data has digest %+v, and the source computed %+v", digest, entry.Digest)
	}
	s.store.ApplyPayload(entry, spec)
	return nil
}

func (s *State) activateImport(entry *Entry) error {
	record := s.findActivatedImport(entry)
	if record == nil {
		return s.fenceLostImport(entry, s.checkActivated(entry))
	}
	if required := cmp.Or(entry.FinalChangesStart, entry.Index); !record.Progress.IsSnapshotComplete || record.Progress.Stream.Index < required {
		return s.fenceLostImport(entry, fmt.Errorf("the import has not reached index %d", required))
	}
	// A deposed leader may have sent some of the final changes. Effects are blind, so they can repeat.
	if record.Progress.Stream.Index < entry.Index {
		if err := s.applyPayload(entry, record.Spec, Digest{}); err != nil {
			return err
		}
	}
	s.mergeCatalog(entry)
	s.store.EndScriptStaging(record.Spec.ID, true)
	s.closeImport(record, entry.Outcome)
	s.setOwnedSlots(s.owned.Union(record.Spec.Slots))
	s.resetActivatedEpochs(entry)
	return nil
}

// checkActivated accepts a repeated Activate only if each slot is owned or has moved on, because
// the source deletes its copy on that answer.
func (s *State) checkActivated(entry *Entry) error {
	mayHaveActivated := s.mayHaveActivated(entry)
	for id := range entry.Slots.Subtract(s.owned).All() {
		if !mayHaveActivated || s.highestEpochs[id] <= entry.Epoch {
			return errNoImport
		}
	}
	for id := range entry.Slots.Intersect(s.owned).All() {
		if entry.checksIdentity() && s.highestEpochs[id] < entry.Epoch {
			return fmt.Errorf("its copy of slot %d precedes the migration", id)
		}
	}
	return nil
}

// discardImport rolls back an import, or fences one that has not begun.
func (s *State) discardImport(entry *Entry) {
	if record := s.imports[entry.Epoch]; record != nil {
		s.rollBackImport(record, entry.Outcome)
		return
	}
	s.raiseEpochs(entry)
}

func (s *State) rollBackImport(record *Import, outcome Outcome) {
	s.store.ClearSlots(record.Spec.Slots)
	s.store.EndScriptStaging(record.Spec.ID, false)
	s.closeImport(record, outcome)
}

func (s *State) closeImport(record *Import, outcome Outcome) {
	delete(s.imports, record.Spec.ID)
	s.store.DeleteRecord(formatRecordKey(importPrefix, record.Spec.ID))
	s.store.DeleteRecord(formatRecordKey(progressPrefix, record.Spec.ID))
	s.addToHistory(record.Spec, outcome)
}

// raiseEpochs fences the earlier epochs on the slots of entry, and rolls back the aborted imports among
// them whose Discard has not arrived.
func (s *State) raiseEpochs(entry *Entry) {
	spec := entry.Spec
	for id := range spec.Slots.All() {
		if entry.Kind == KindDiscard && entry.checksIdentity() && s.owned.Contains(id) {
			continue // The ownership bars the import, and a later epoch would make an outdated copy pass for current.
		}
		if earlier := s.findAbortedImport(entry, id); earlier != nil && earlier.Spec.ID < spec.ID {
			s.rollBackImport(earlier, Outcome{
				State: api.MigrationFailed, Message: fmt.Sprintf("rolled back before migration %d began", spec.ID),
			})
		}
		s.highestEpochs[id] = max(s.highestEpochs[id], spec.ID)
	}
	s.store.PutRecord(epochsKey, s.highestEpochs.encode())
}
