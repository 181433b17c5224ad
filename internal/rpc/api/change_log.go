package api

import (
	"fmt"
	"time"

	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// SpanID names a span by the commit timestamp of the entry that starts it.
type SpanID struct {
	Shard ShardID       `json:"shard"`
	Start hlc.Timestamp `json:"start"`
}

// Span is a part of one shard's log during which the shard owns the same slots.
type Span struct {
	SpanID
	// Timeline is the start of the first span since the shard's last gap.
	Timeline hlc.Timestamp `json:"timeline"`
	Slots    slot.Set      `json:"slots"`
	// Kept slots continue the shard's span that has ended at Start.
	Kept slot.Set `json:"kept,omitzero"`
	// Imported slots continue the span of another shard that has ended at HandoffTimestamp.
	Imported         slot.Set      `json:"imported,omitzero"`
	HandoffTimestamp hlc.Timestamp `json:"handoff_timestamp,omitzero"`
	// Revoked slots were outdated copies in the shard's span that has ended at Start, after a forced recovery. It needs clusterversion.RevokedSpans.
	Revoked slot.Set `json:"revoked,omitzero"`
}

// Segment names the object that holds all changes of a span in (Start, End].
type Segment struct {
	Start hlc.Timestamp `json:"start"`
	End   hlc.Timestamp `json:"end"`
	// HasScripts is also set for a change of the catalog.
	HasScripts bool `json:"has_scripts,omitzero"`
}

// LogRange selects the changes of a span in (After, Through].
type LogRange struct {
	Span    SpanID        `json:"span"`
	After   hlc.Timestamp `json:"after"`
	Through hlc.Timestamp `json:"through"`
	// Segments are ordered by their ends, and may overlap.
	Segments []Segment `json:"segments,omitempty"`
}

// Replay describes the state of Slots at one time, as parts of a base and the changes that follow it.
type Replay struct {
	Slots slot.Set `json:"slots"`
	// Base is the directory of Parts among the bases of the archive.
	Base   string       `json:"base"`
	Parts  []BackupPart `json:"parts"`
	Ranges []LogRange   `json:"ranges"`
}

// ArchiveProgress is the replicated state of a shard's archiving. The zero value precedes the first timeline.
type ArchiveProgress struct {
	RunID string `json:"run_id"`
	// Generation identifies the shard's last forced recovery before the timeline.
	Generation uint64 `json:"generation,omitzero"`
	Span       Span   `json:"span"`
	// The archive holds the log up to the entry with this Index and Timestamp.
	Index     uint64        `json:"index"`
	Timestamp hlc.Timestamp `json:"timestamp"`
	// SegmentEnd starts the next segment. No change lies between it and Timestamp.
	SegmentEnd hlc.Timestamp `json:"segment_end"`
	// PendingSlots need a base. UnprotectedSlots are those of them that cannot be restored until they have one.
	PendingSlots     slot.Set `json:"pending_slots,omitzero"`
	UnprotectedSlots slot.Set `json:"unprotected_slots,omitzero"`
	// RenewedAt is when all slots last became pending, and SegmentBytes the size of the segments since.
	RenewedAt    hlc.Timestamp `json:"renewed_at"`
	SegmentBytes int64         `json:"segment_bytes,omitzero"`
	// CatalogVersion is that of the backed-up sections at the last request for a base.
	CatalogVersion uint64 `json:"catalog_version,omitzero"`
	GapCount       int    `json:"gap_count,omitzero"`
	GapCause       string `json:"gap_cause,omitzero"`
}

// ArchiveStatus is a leader's report on the archiving of its shard.
type ArchiveStatus struct {
	Shard ShardID `json:"shard"`
	// RunID is empty until the shard has started a timeline.
	RunID           string    `json:"run_id"`
	ArchivedThrough time.Time `json:"archived_through,omitzero"`
	LagSeconds      float64   `json:"lag_seconds"`
	// BacklogBytes is the size of the log that the archive lacks.
	BacklogBytes         int64 `json:"backlog_bytes"`
	PendingSlotCount     int   `json:"pending_slot_count"`
	UnprotectedSlotCount int   `json:"unprotected_slot_count"`
	// HasUnarchivedSpans means that the archive lacks the log up to a change of the shard's slots.
	HasUnarchivedSpans bool `json:"has_unarchived_spans,omitzero"`
	// BaseBytes counts the records that bases have copied under this leader.
	BaseBytes int64 `json:"base_bytes"`
	// GapCount counts the gaps of the run. The last of them had GapCause.
	GapCount int    `json:"gap_count"`
	GapCause string `json:"gap_cause,omitzero"`
	// Writer is the peer address of the replica that has written last.
	Writer string `json:"writer,omitzero"`
	// Errors has the last failure of each task that has not succeeded since.
	Errors []string `json:"errors,omitempty"`
}

// MaxArchiveLag is the lag above which a shard warns.
const MaxArchiveLag = time.Minute

// IsLagging reports whether the lag exceeds MaxArchiveLag.
func (s ArchiveStatus) IsLagging() bool { return s.LagSeconds > MaxArchiveLag.Seconds() }

// HasOpenGap reports whether some slots still lack the base that follows a gap.
func (s ArchiveStatus) HasOpenGap() bool { return s.GapCount > 0 && s.UnprotectedSlotCount > 0 }

// TimeRange includes both of its ends.
type TimeRange struct {
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`
}

// String rounds inwards to milliseconds.
func (r TimeRange) String() string {
	return fmt.Sprintf("%s to %s", hlc.ConvertTime(r.First.Add(time.Millisecond-time.Microsecond)), hlc.ConvertTime(r.Last))
}

// ArchiveLoss is a Base that lacks a file, or the changes of Span in (After, Through] that no segment holds.
type ArchiveLoss struct {
	Base    string        `json:"base,omitzero"`
	Span    SpanID        `json:"span,omitzero"`
	After   hlc.Timestamp `json:"after,omitzero"`
	Through hlc.Timestamp `json:"through,omitzero"`
}

// ArchiveCoverageRequest carries the results of AuditArchive, so that the leaders share the listings.
type ArchiveCoverageRequest struct {
	Shard  ShardID                   `json:"shard"`
	Losses map[ShardID][]ArchiveLoss `json:"losses"`
}

// ArchiveCoverage says to which times some slots can be restored. Gaps follow its first time, and precede its last.
type ArchiveCoverage struct {
	Restorable []TimeRange  `json:"restorable"`
	Gaps       []ArchiveGap `json:"gaps"`
	// Inexact are the times at which wrong clocks have parted the commit timestamps from real time.
	Inexact []TimeRange `json:"inexact,omitempty"`
}

// ArchiveGap is a time during which some of Slots cannot be restored.
type ArchiveGap struct {
	TimeRange
	Slots slot.Set `json:"slots"`
	// IsFork means that two shards have archived the same slot, of which one had an outdated copy.
	IsFork bool `json:"is_fork,omitzero"`
}

// FlushArchiveRequest asks for a segment that ends after Through.
type FlushArchiveRequest struct {
	Shard   ShardID       `json:"shard"`
	Through hlc.Timestamp `json:"through"`
}

// The methods of a shard's leader for the change log.
const (
	GetArchiveStatus = transport.Method[ShardID, ArchiveStatus]("archive.status")
	// AuditArchive lists the files of the leader's shard.
	AuditArchive = transport.Method[ShardID, []ArchiveLoss]("archive.audit")
	// FlushArchive starts the next segment early, and does not wait for it.
	FlushArchive = transport.Method[FlushArchiveRequest, Empty]("archive.flush")
	// GetArchiveCoverage lists the files of all shards that the request does not cover.
	GetArchiveCoverage = transport.Method[ArchiveCoverageRequest, ArchiveCoverage]("archive.coverage")
)
