// Package archiver writes a shard's committed log and its bases to the archive that the catalog names. The leader
// decides and commits the progress, and a follower moves the data. See docs/design/change-log.md.
package archiver

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/migration/driver"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/storage/space"
)

const (
	pollInterval = 250 * time.Millisecond
	// A replica always keeps minRetainedBytes of log for the archive, and never more than maxRetainedEntries, whose index is in memory.
	minRetainedBytes   = 16 << 20
	maxRetainedEntries = 1 << 21
)

// Config connects an Archiver to an open replica.
type Config struct {
	Shard    *shard.Shard
	Driver   *driver.Driver
	Endpoint *transport.Endpoint
	Logger   *slog.Logger
}

// Archiver is the part of one replica in the change log. It has no timer while archiving is off.
type Archiver struct {
	Config
	lifetime context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup
	handlers transport.Registrations

	// startedAt is the time of Start, and initialTimestamp the end of the archived log then, or 0.
	startedAt        time.Time
	initialTimestamp hlc.Timestamp

	locations locationCache
	writer    segmentWriter
	// coordinator is nil unless this replica leads and archiving is on.
	coordinator atomic.Pointer[coordinator]
}

// Start runs an Archiver until Close.
func Start(config Config) *Archiver {
	a := &Archiver{Config: config, startedAt: time.Now(), initialTimestamp: config.Driver.GetArchiveState().Progress.Timestamp}
	a.lifetime, a.stop = context.WithCancel(context.Background())
	a.handlers = transport.Registrations{
		writeSegment.Handle(a.Endpoint, a.serveWriteSegment),
		getFirstIndex.Handle(a.Endpoint, a.serveFirstIndex),
		api.GetArchiveStatus.Handle(a.Endpoint, a.serveStatus),
		api.AuditArchive.Handle(a.Endpoint, a.serveAudit),
		api.FlushArchive.Handle(a.Endpoint, a.serveFlush),
		api.GetArchiveCoverage.Handle(a.Endpoint, a.serveCoverage),
	}
	a.tasks.Go(a.followAssignment)
	return a
}

// Close follows that of the shard, and precedes that of the store.
func (a *Archiver) Close() {
	a.handlers.Remove()
	a.stop()
	a.tasks.Wait()
}

// assignment determines the tasks of a replica.
type assignment struct {
	target catalog.ArchiveTarget
	// leader is nil on a follower.
	leader *shard.Leader
}

func (a *Archiver) getAssignment() assignment {
	return assignment{catalog.Archive.DecodeValue(a.Shard.GetCatalog()), a.Shard.GetLeader()}
}

// followAssignment restarts the tasks at each change of the target or the leader term.
func (a *Archiver) followAssignment() {
	for a.lifetime.Err() == nil {
		current := a.getAssignment()
		ctx, cancel := context.WithCancel(a.lifetime)
		var tasks sync.WaitGroup
		if current.target.RunID != "" {
			tasks.Go(func() { a.limitRetainedLog(ctx) })
			if current.leader != nil {
				tasks.Go(func() { a.runCoordinator(ctx, current) })
			}
		}
		a.waitForChange(current)
		cancel()
		tasks.Wait()
	}
}

func (a *Archiver) waitForChange(current assignment) {
	for changed := a.Shard.GetChangeSignal(); a.getAssignment() == current; changed = a.Shard.GetChangeSignal() {
		select {
		case <-changed:
		case <-a.lifetime.Done():
			return
		}
	}
}

// limitRetainedLog lets the backlog of an outage, with the tables of its imports, take half of the spare disk space. Beyond that, a gap is better than a refused write.
func (a *Archiver) limitRetainedLog(ctx context.Context) {
	store := a.Shard.Store()
	wasRetained := true
	for ok := true; ok; ok = clock.Sleep(ctx, clock.AlignPeriod(pollInterval)) == nil {
		appliedIndex := store.GetAppliedIndex()
		index := min(a.Driver.GetArchiveState().GetRetainedIndex(), appliedIndex)
		byteCount := a.Shard.GetReplica().CountLogBytesAfter(index) + a.Driver.GetStagingArea().CountTableBytesAfter(index)
		hasSpace := byteCount <= minRetainedBytes || byteCount <= store.MeasureSpareBytes(space.BulkImport)
		isRetained := hasSpace && appliedIndex-index <= maxRetainedEntries
		if wasRetained && !isRetained {
			a.Logger.Warn("the log that the archive lacks exceeds its limit, and may be discarded", "entries", appliedIndex-index, "bytes", byteCount)
		}
		wasRetained = isRetained
		a.Driver.SetArchiveRetention(isRetained)
	}
}
