package protocol

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

var errOtherRun = errors.New("the catalog has another archive run")

// OwnershipChange is an entry that has changed the served slots. The log alone does not show that, because apply may reject an entry.
type OwnershipChange struct {
	Index     uint64        `json:"index"`
	Timestamp hlc.Timestamp `json:"timestamp"`
	// Slots are those that the shard serves after the entry.
	Slots slot.Set `json:"slots"`
	// HandoffTimestamp is that of an Activate. The slots that any other entry adds continue no history.
	HandoffTimestamp hlc.Timestamp `json:"handoff_timestamp,omitzero"`
	// IsRepair means that the slots that the entry removes were outdated copies.
	IsRepair bool `json:"is_repair,omitzero"`
}

// ArchiveState is what any later leader needs to continue the shard's change log. It is empty until a timeline starts.
type ArchiveState struct {
	Progress api.ArchiveProgress
	// Changes follow Progress.Index, in log order.
	Changes []*OwnershipChange
}

// GetRetainedIndex returns the last log index that the archive does not need.
func (a *ArchiveState) GetRetainedIndex() uint64 {
	if a.Progress.RunID == "" {
		return math.MaxUint64
	}
	return a.Progress.Index
}

// GetArchiveState returns a copy whose Changes must not be modified.
func (s *State) GetArchiveState() *ArchiveState {
	return &ArchiveState{s.archive.Progress, slices.Clone(s.archive.Changes)}
}

// formatChangeKey sorts in log order.
func formatChangeKey(index uint64) string {
	return fmt.Sprintf("%s%s%020d", archiveChangePrefix, epochSeparator, index)
}

// updateArchiveState follows each entry that may have changed the catalog or the served slots, which were previous.
func (s *State) updateArchiveState(index uint64, entry *Entry, previous slot.Set) {
	switch served := s.GetOwnedSlots(); {
	case s.archive.Progress.RunID == "":
		if entry.Kind == KindActivate && served != previous && entry.ClusterVersion.Supports(clusterversion.TimelinesAtActivation) {
			s.startTimelineAtActivation(index, entry, served.Subtract(previous))
		}
	case entry.Catalog != nil && s.archive.Progress.RunID != catalog.Archive.DecodeValue(s.catalog).RunID:
		s.archive.Progress = api.ArchiveProgress{}
		s.store.DeleteRecord(archiveKey)
		s.discardChanges(index)
	case served != previous:
		isRepair := entry.Kind == KindRepairOwnership && entry.ClusterVersion.Supports(clusterversion.RevokedSpans)
		change := &OwnershipChange{index, entry.Timestamp, served, entry.HandoffTimestamp, isRepair}
		s.archive.Changes = append(s.archive.Changes, change)
		s.store.PutRecord(formatChangeKey(index), encodeJSON(change))
	}
}

// startTimelineAtActivation continues the history of imported on a shard whose leader has not started a timeline yet.
func (s *State) startTimelineAtActivation(index uint64, entry *Entry, imported slot.Set) {
	migration, isFound := s.GetMigration(entry.Epoch)
	progress := api.ArchiveProgress{RunID: catalog.Archive.DecodeValue(s.catalog).RunID}
	if progress.RunID == "" || !isFound || entry.HandoffTimestamp == 0 {
		return
	}
	s.startTimeline(&progress, migration.Destination, index, entry.Timestamp)
	progress.Span.Imported, progress.Span.HandoffTimestamp = imported, entry.HandoffTimestamp
	progress.UnprotectedSlots = progress.UnprotectedSlots.Subtract(imported)
	s.storeArchiveProgress(progress)
}

func (s *State) startTimeline(progress *api.ArchiveProgress, shard api.ShardID, index uint64, now hlc.Timestamp) {
	served := s.GetOwnedSlots()
	progress.Span = api.Span{SpanID: api.SpanID{Shard: shard, Start: now}, Timeline: now, Slots: served}
	progress.Index, progress.Timestamp, progress.SegmentEnd = index, now, now
	progress.PendingSlots, progress.UnprotectedSlots, progress.RenewedAt, progress.SegmentBytes = served, served, now, 0
}

// advanceArchive stores the progress of entry. For KindStartTimeline, its position is that of the entry itself.
func (s *State) advanceArchive(index uint64, entry *Entry) error {
	progress := *entry.Archive
	if progress.RunID == "" || progress.RunID != catalog.Archive.DecodeValue(s.catalog).RunID {
		return errOtherRun
	}
	if entry.Kind == KindStartTimeline {
		isFirstOfRun := progress.GapCount == 0
		if isFirstOfRun && s.archive.Progress.RunID == progress.RunID && entry.ClusterVersion.Supports(clusterversion.TimelinesAtActivation) {
			return nil // An Activate has started it meanwhile.
		}
		s.startTimeline(&progress, entry.Shard, index, entry.Timestamp)
	}
	s.storeArchiveProgress(progress)
	return nil
}

func (s *State) storeArchiveProgress(progress api.ArchiveProgress) {
	s.archive.Progress = progress
	s.store.PutRecord(archiveKey, encodeJSON(&progress))
	s.discardChanges(progress.Index)
}

func (s *State) discardChanges(throughIndex uint64) {
	for len(s.archive.Changes) > 0 && s.archive.Changes[0].Index <= throughIndex {
		s.store.DeleteRecord(formatChangeKey(s.archive.Changes[0].Index))
		s.archive.Changes = s.archive.Changes[1:]
	}
}
