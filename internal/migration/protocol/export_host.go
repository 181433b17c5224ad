package protocol

import (
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// Changes are the coalesced effects on the moving slots in a range of the source's log.
type Changes struct {
	Payload
	End Position
	// IsTruncated reports that applied entries follow End.
	IsTruncated bool
}

// ExportHost is the environment of an Exporter, for one leader term of the source's leader. No method
// waits for another process or calls back into the Exporter; each names the event that follows it.
type ExportHost interface {
	// GetExport returns the applied record. HandleRecordChange follows an applied release or outcome.
	GetExport() Export
	// Propose appends entry to the source's log, after all effects so far. HandleApplied follows,
	// unless the leader term ends.
	Propose(entry *Entry)
	// ReadChanges reads the applied entries after start, until the payload has about maxBytes.
	ReadChanges(start Position, maxBytes int) (Changes, error)
	// GetLogBytes returns the size of the entries after index.
	GetLogBytes(index uint64) int64
	FindBusiestSlot() slot.ID
	// GetTransferLimit names the resource that the snapshot, or else the change stream, has recently waited for most, or returns "".
	GetTransferLimit() string
	// EstimateSnapshotFraction returns the fraction of the slots' stored bytes that precedes the key cursor of progress.
	EstimateSnapshotFraction(progress Progress) float64

	// Send sends entry to the destination's leader, connecting if needed. HandleAck follows for
	// each entry, in order, or else HandleDisconnect.
	Send(entry *Entry)
	// ProbeImportLimit asks the connection's peer for its import limit, beside the entries that wait there.
	// HandleImportLimit follows as an event of the connection, if the peer answers in the same leader term.
	ProbeImportLimit()
	// Disconnect closes the connection. None of its events follows.
	Disconnect()

	// StartSnapshot sends the chunks from the destination's key cursor on, from a snapshot that is
	// not older than BeginExport. HandleSnapshotEnd follows, whether or not that succeeds.
	StartSnapshot()
	// StopSnapshot cancels the transfer. HandleSnapshotEnd does not follow.
	StopSnapshot()

	// HasLongTransaction reports whether a request on the moving slots that arrived before arrivalLimit is running long.
	HasLongTransaction(arrivalLimit time.Time) bool
	// PauseBulkWork pauses the bulk work of both shards for duration.
	PauseBulkWork(duration time.Duration)
	// HasLongBacklog reports whether Handoff would commit behind many writes, or the hold would interrupt woken clients.
	HasLongBacklog() bool
	// HoldWrites stops all new effects on the moving slots. HandleDrained follows once the earlier
	// ones have applied, or else HandleMultiEntryWriteInProgress, unless ReleaseHold comes first.
	HoldWrites()
	// HoldReads extends the hold to reads.
	HoldReads()
	ReleaseHold()
	// Throttle limits the transactions on the moving slots with a WriteBudget. The zero rate ends that.
	Throttle(rate WriteRate)
	// GetThrottleExhaustionEnd returns WriteBudget.GetExhaustionEnd of the current throttle.
	GetThrottleExhaustionEnd() time.Time

	// Report sends status to the controller. A terminal status is repeated until the controller has
	// committed it, and HandleReported follows.
	Report(status api.Migration)
}
