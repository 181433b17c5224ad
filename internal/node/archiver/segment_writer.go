package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// segmentTargetBytes of log end a segment before its interval has passed.
	segmentTargetBytes = 8 << 20
	logReadBytes       = 1 << 20
	// A replica that does not learn of a commit within commitTimeout leaves the segment to another.
	commitTimeout      = 2 * time.Second
	commitPollInterval = 5 * time.Millisecond

	// codeCompacted means that the replica's log no longer has the first entry.
	codeCompacted transport.Code = "compacted"
	// codeDiverged means that the archive has an entry of the span that the log never had.
	codeDiverged transport.Code = "diverged"
)

// segmentRequest asks for the committed entries of Span that follow After, up to at most ThroughIndex.
type segmentRequest struct {
	Target       catalog.ArchiveTarget `json:"target"`
	Span         api.Span              `json:"span"`
	After        shard.LogPosition     `json:"after"`
	SegmentStart hlc.Timestamp         `json:"segment_start"`
	ThroughIndex uint64                `json:"through_index"`
	// EndsSpan means that the entry at ThroughIndex starts the next span.
	EndsSpan bool `json:"ends_span"`
	// ChecksContinuity asks to compare the end of the span in the archive with the log.
	ChecksContinuity bool `json:"checks_continuity,omitzero"`
	// NewVersion, unless 0, is the cluster version of the entries, which the archive may not know yet.
	NewVersion clusterversion.Version `json:"new_version,omitzero"`
	// InexactMarkers are those of the log up to ThroughIndex that the retention covers.
	InexactMarkers []changelog.InexactMarker `json:"inexact_markers,omitempty"`
	// GroupID and Generation keep a replica of another group, or of the time before a forced recovery, from writing its log.
	GroupID    uint64 `json:"group_id"`
	Generation uint64 `json:"generation"`
}

type segmentResult struct {
	Through    shard.LogPosition `json:"through"`
	SegmentEnd hlc.Timestamp     `json:"segment_end"`
	ByteCount  int               `json:"byte_count"`
	// IsContinuous answers ChecksContinuity once the segments have reached that end.
	IsContinuous bool `json:"is_continuous,omitzero"`
}

const writeSegment = transport.Method[*segmentRequest, segmentResult]("archive.write_segment")

// segmentWriter keeps no state between requests but its buffers, and those only while the segments are large.
type segmentWriter struct {
	// mutex admits one request, and so bounds the memory.
	mutex        sync.Mutex
	buffers      *segmentBuffers
	releaseTimer *time.Timer
}

// useBuffers requires w.mutex.
func (w *segmentWriter) useBuffers() *segmentBuffers {
	if w.buffers == nil {
		w.buffers, w.releaseTimer = &segmentBuffers{}, time.AfterFunc(2*segmentInterval, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.buffers = nil
		})
	} else if w.buffers.builder.GetSize() > segmentTargetBytes/4 {
		w.releaseTimer.Reset(2 * segmentInterval)
	}
	return w.buffers
}

type segmentBuffers struct {
	builder changelog.SegmentBuilder
	entries raftlog.ReadBuffer
}

func (a *Archiver) serveWriteSegment(ctx context.Context, request *segmentRequest) (result segmentResult, err error) {
	if !a.writer.mutex.TryLock() {
		return result, errors.New("the replica is still writing an earlier segment")
	}
	defer a.writer.mutex.Unlock()
	buffers := a.writer.useBuffers()
	if err := a.checkGroup(request); err != nil {
		return result, err
	}
	archivedEnd, searchErr := a.findArchivedEnd(ctx, request)
	result.Through, err = a.readLog(ctx, request, archivedEnd, buffers)
	if err = cmp.Or(err, searchErr, a.checkGroup(request)); err != nil { // A lost log is a gap during an outage too.
		return result, err
	}
	result.IsContinuous = request.ChecksContinuity && archivedEnd <= result.Through.Timestamp
	endsSpan := request.EndsSpan && result.Through.Index == request.ThroughIndex
	err = a.locations.writeToRoot(ctx, request.Target, func(root objectstore.Root) (err error) {
		if request.NewVersion != 0 {
			err = changelog.RecordLogVersion(ctx, root, request.Span.Shard, request.NewVersion, request.After.Timestamp)
		}
		if err == nil && request.After.Timestamp == request.Span.Start {
			err = changelog.StartSpan(ctx, root, &request.Span)
		}
		if err == nil {
			result.SegmentEnd, result.ByteCount, err = changelog.WriteSegment(ctx, root, request.Span.SpanID, &buffers.builder, endsSpan)
		}
		return err
	})
	return result, err
}

// findArchivedEnd returns 0 unless request.ChecksContinuity.
func (a *Archiver) findArchivedEnd(ctx context.Context, request *segmentRequest) (hlc.Timestamp, error) {
	if !request.ChecksContinuity {
		return 0, nil
	}
	root, err := a.locations.openRoot(ctx, request.Target)
	if err != nil {
		return 0, err
	}
	return changelog.FindSpanEnd(ctx, root, &request.Span)
}

func (a *Archiver) checkGroup(request *segmentRequest) error {
	status := a.Shard.GetReplica().GetStatus()
	if request.Span.Shard != a.Shard.ID() || request.GroupID != status.GroupID || request.Generation != status.Generation {
		return fmt.Errorf("the replica is no member of the current group of shard %d", request.Span.Shard)
	}
	return nil
}

// readLog fills buffers.builder, and returns the position of its last entry. It fails if the log skips archivedEnd, or ends before it.
func (a *Archiver) readLog(
	ctx context.Context, request *segmentRequest, archivedEnd hlc.Timestamp, buffers *segmentBuffers,
) (last shard.LogPosition, _ error) {
	buffers.builder.Reset(request.SegmentStart)
	buffers.builder.SetInexactMarkers(request.InexactMarkers)
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	last = request.After
	for byteCount := 0; last.Index < request.ThroughIndex && byteCount < segmentTargetBytes; {
		entries, err := a.Shard.GetReplica().ReadEntries(&buffers.entries, last.Index+1, request.ThroughIndex, min(logReadBytes, segmentTargetBytes))
		if errors.Is(err, replica.ErrCompacted) {
			return last, transport.Errorf(codeCompacted, "%v", err)
		} else if err == nil && len(entries) == 0 {
			err = clock.Sleep(ctx, commitPollInterval)
		}
		if err != nil {
			return last, fmt.Errorf("read log index %d: %w", last.Index+1, err)
		}
		for _, entry := range entries {
			last.Index, byteCount = entry.Index, byteCount+len(entry.Data)
			timestamp := shard.DecodeTimestamp(entry.Data)
			skipsEnd := last.Timestamp < archivedEnd && archivedEnd < timestamp
			if skipsEnd || entry.Index == request.ThroughIndex && timestamp < archivedEnd {
				return last, transport.Errorf(codeDiverged, "the archive has another history of the shard, up to %s", archivedEnd)
			}
			if len(entry.Data) > 0 {
				last.Timestamp = timestamp
				buffers.builder.AddEntry(last.Timestamp, shard.DecodeEffects(entry.Data))
			}
			document, err := decodeCatalog(entry.Index, entry.Data)
			if err != nil {
				return last, err
			}
			buffers.builder.AddCatalog(document)
		}
	}
	return last, nil
}

// decodeCatalog returns the revisions that a log entry merges into the shard's catalog.
func decodeCatalog(index uint64, data []byte) (catalog.Catalog, error) {
	if !shard.IsOwnershipEntry(data) {
		return nil, nil
	}
	decoded, err := protocol.DecodeEntry(shard.GetOwnershipPayload(data))
	if err != nil {
		return nil, fmt.Errorf("read log index %d: %w", index, err)
	}
	return decoded.Catalog, nil
}
