package protocol

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// FormatVersion is the version of encoded entries and of the stored records.
const FormatVersion = 1

// stagedFormatVersion replaces it in a staged ImportChunk, which may name several tables. A replica
// that knows only one table for each entry then stops instead of diverging.
const stagedFormatVersion = 2

// entryPrefixBytes is the size of the version byte and the header length.
const entryPrefixBytes = 5

// Kind identifies the apply rule of an entry.
type Kind string

// Entries of any shard's log.
const (
	KindInitialize     Kind = "initialize"
	KindSetImportLimit Kind = "set_import_limit"
	KindRetire         Kind = "retire"
	// KindRepairOwnership needs clusterversion.Release040.
	KindRepairOwnership Kind = "repair_ownership"
	// KindMergeCatalog needs clusterversion.Catalog.
	KindMergeCatalog   Kind = "merge_catalog"
	KindStartTimeline  Kind = "start_timeline"
	KindAdvanceArchive Kind = "advance_archive"
)

// Entries of the source's log.
const (
	KindBeginExport Kind = "begin_export"
	KindAdvanceLog  Kind = "advance_log"
	// KindRelease needs clusterversion.PreparedMigrations.
	KindRelease Kind = "release"
	KindHandoff Kind = "handoff"
	KindAbort   Kind = "abort"
	KindPurge   Kind = "purge"
)

// Entries of the destination's log. The source sends them as messages.
const (
	KindBeginImport   Kind = "begin_import"
	KindImportChunk   Kind = "import_chunk"
	KindImportChanges Kind = "import_changes"
	KindActivate      Kind = "activate"
	KindDiscard       Kind = "discard"
)

// Entry is an ownership entry of a shard's log. Each field names the kinds that use it.
type Entry struct {
	Kind  Kind      `json:"kind"`
	Epoch api.Epoch `json:"epoch,omitzero"`
	// ClusterVersion is that of the shard when its leader proposed the entry. ImportChunk and ImportChanges lack it.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitzero"`
	// Spec: BeginExport, Release, Abort, BeginImport, Discard.
	Spec *api.MigrationSpec `json:"spec,omitzero"`
	// Slots: Initialize, Activate. RepairOwnership suspends them until another one lists them in Owners.
	Slots *slot.Set `json:"slots,omitzero"`
	// Index is a source log index. Handoff and Activate: the final index. ImportChanges: the
	// expected stream cursor. AdvanceLog: the last index that is no longer needed.
	Index uint64 `json:"index,omitzero"`
	// FinalChangesStart: Handoff and Activate, if their payload holds the changes after this source
	// log index up to Index.
	FinalChangesStart uint64 `json:"final_changes_start,omitzero"`
	// Position: the snapshot's for ImportChunk, and the new stream cursor for ImportChanges.
	Position Position `json:"position,omitzero"`
	// FirstKey and NextKey are the key cursor before and after an ImportChunk.
	FirstKey []byte `json:"first_key,omitzero"`
	NextKey  []byte `json:"next_key,omitzero"`
	// IsLast marks the end of the snapshot for ImportChunk. For ImportChanges it marks the drain
	// during a hold, which the import limit does not delay.
	IsLast bool `json:"is_last,omitzero"`
	// IsBehind marks an ImportChanges that more applied changes follow. The source paces it as bulk work.
	IsBehind bool `json:"-"`
	// IsAwaitingRelease marks an ImportChanges after which no cutover can follow yet.
	IsAwaitingRelease bool `json:"is_awaiting_release,omitzero"`
	// IsStaged marks an ImportChunk whose payload describes files that a majority of the replicas already hold.
	IsStaged bool `json:"is_staged,omitzero"`
	// Digest covers all payloads up to and including that of this ImportChunk or ImportChanges. For
	// Handoff and Activate it covers only their own.
	Digest Digest `json:"digest,omitzero"`
	// Outcome: Handoff, Abort, Purge, Activate, Discard.
	Outcome Outcome `json:"outcome,omitzero"`
	// Shard: RepairOwnership, StartTimeline, AdvanceArchive. It is the shard whose log holds the entry.
	Shard api.ShardID `json:"shard,omitzero"`
	// Owners: RepairOwnership.
	Owners []api.Ownership `json:"owners,omitzero"`
	// RevokedHandoffs: RepairOwnership. They are the IDs of exports whose destination has lost the import.
	RevokedHandoffs []api.Epoch `json:"revoked_handoffs,omitzero"`
	// Catalog: MergeCatalog. For Activate it is that of the source at Handoff.
	Catalog catalog.Catalog `json:"catalog,omitempty"`
	// HandoffTimestamp: Activate. It is the commit timestamp of the Handoff, which that of the Activate exceeds.
	HandoffTimestamp hlc.Timestamp `json:"handoff_timestamp,omitzero"`
	// Timestamp is the commit timestamp of the log entry, which the caller of Apply sets. It is 0 below cluster version 5.
	Timestamp hlc.Timestamp `json:"-"`
	// Archive: StartTimeline, AdvanceArchive.
	Archive *api.ArchiveProgress `json:"archive,omitzero"`
	// Limit: SetImportLimit.
	Limit api.ImportLimit `json:"limit,omitzero"`
	// Payload: ImportChunk, ImportChanges, Handoff, Activate. Only the Store interprets it.
	Payload []byte `json:"-"`
}

// AppendHeader appends the encoding of e, up to its payload, to buffer. The payload follows it
// verbatim, so a sender need not copy it.
func (e *Entry) AppendHeader(buffer []byte) []byte {
	header := encodeJSON(e)
	version := byte(FormatVersion)
	if e.IsStaged {
		version = stagedFormatVersion
	}
	buffer = append(buffer, version)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(header)))
	return append(buffer, header...)
}

// Append appends the encoding of e to buffer.
func (e *Entry) Append(buffer []byte) []byte { return append(e.AppendHeader(buffer), e.Payload...) }

// DecodeEntry decodes an entry and checks that it has the fields that its kind requires. The
// payload aliases data.
func DecodeEntry(data []byte) (*Entry, error) {
	if len(data) < entryPrefixBytes || data[0] != FormatVersion && data[0] != stagedFormatVersion {
		return nil, fmt.Errorf("ownership entry of %d bytes does not have format version %d or %d", len(data), FormatVersion, stagedFormatVersion)
	}
	headerBytes, body := uint64(binary.BigEndian.Uint32(data[1:])), data[entryPrefixBytes:]
	if headerBytes > uint64(len(body)) {
		return nil, fmt.Errorf("ownership entry header of %d bytes exceeds the remaining %d bytes", headerBytes, len(body))
	}
	entry := &Entry{Payload: body[headerBytes:]}
	if err := json.Unmarshal(body[:headerBytes], entry); err != nil {
		return nil, fmt.Errorf("invalid ownership entry header: %w", err)
	}
	switch entry.Kind {
	case KindBeginExport, KindRelease, KindAbort, KindBeginImport, KindDiscard:
		if entry.Spec == nil || entry.Spec.ID != entry.Epoch || entry.Spec.Slots.IsEmpty() {
			return nil, fmt.Errorf("%s entry has no specification with epoch %d and at least one slot", entry.Kind, entry.Epoch)
		}
	case KindInitialize, KindActivate:
		if entry.Slots == nil {
			return nil, fmt.Errorf("%s entry has no slots", entry.Kind)
		}
	case KindStartTimeline, KindAdvanceArchive:
		if entry.Archive == nil {
			return nil, fmt.Errorf("%s entry has no progress", entry.Kind)
		}
	case KindSetImportLimit, KindRetire, KindRepairOwnership, KindMergeCatalog:
	case KindAdvanceLog, KindHandoff, KindPurge, KindImportChunk, KindImportChanges:
	default:
		return nil, fmt.Errorf("unknown ownership entry kind %q", entry.Kind)
	}
	return entry, nil
}

// encodeJSON encodes a type of this package; all of them are encodable.
func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("migration: encode %T: %v", value, err))
	}
	return encoded
}
