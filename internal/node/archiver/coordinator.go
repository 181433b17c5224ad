package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/backoff"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// segmentInterval leaves as much again for the upload and a failover, before a time of 10 s ago is not restorable.
	segmentInterval = 5 * time.Second
	segmentTimeout  = time.Minute
	// absentReplicaTimeout is how long the only replicas that may have the next entry can be down before that is a gap.
	absentReplicaTimeout = time.Minute
	// maxOwnershipChanges bounds the replicated state during an outage.
	maxOwnershipChanges = 4096
)

// coordinator archives a shard during one leader term. Only its own goroutine commits progress.
type coordinator struct {
	*Archiver
	assignment
	tasks  sync.WaitGroup
	report statusReport
	// lastReader shares the cached records of the archive between pruning and status requests.
	lastReader atomic.Pointer[changelog.Reader]
	audit      atomic.Pointer[auditResult]
	// isFlushRequested makes the next segment due.
	isFlushRequested atomic.Bool

	progress progress
	writers  replicaChooser
	// segmentDueAt is when the next segment starts, however short the log is.
	segmentDueAt time.Time
	// continuousSpan is the last span whose end in the archive this term has found in the log.
	continuousSpan api.SpanID
	// recordedVersion is the last cluster version that this term has recorded in the archive.
	recordedVersion clusterversion.Version
	// writtenMarkers are those of this term.
	writtenMarkers []changelog.InexactMarker
	// compactedSince is zero unless every reachable replica lacks the next entry.
	compactedSince time.Time

	// base is nil unless one is being written.
	base         *baseJob
	baseWriters  replicaChooser
	nextBaseSlot slot.ID
	baseDueAt    time.Time
	baseDelays   backoff.Exponential
}

func (a *Archiver) runCoordinator(ctx context.Context, current assignment) {
	c := &coordinator{Archiver: a, assignment: current, baseDelays: backoff.Exponential{Min: time.Second, Max: maxBaseDelay}}
	c.report.startedAt, c.report.failures = time.Now(), map[task]taskFailure{}
	a.coordinator.Store(c)
	defer a.coordinator.Store(nil)
	defer c.tasks.Wait()
	c.tasks.Go(func() { c.runPruner(ctx) })
	c.tasks.Go(func() { c.runAudits(ctx) })
	delays := backoff.Exponential{Min: pollInterval, Max: segmentInterval}
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		hasWorked, err := c.runStep(ctx)
		switch {
		case err != nil:
			c.recordResult(ctx, taskLog, err)
			delay = delays.DrawDelay()
		case hasWorked:
			c.recordResult(ctx, taskLog, nil)
			delays.Reset()
			delay = 0
		default:
			delay = clock.AlignPeriod(pollInterval)
		}
	}
}

func (c *coordinator) runStep(ctx context.Context) (hasWorked bool, _ error) {
	state := c.Driver.GetArchiveState()
	c.progress = progress{state.Progress}
	switch audit := c.getAuditResult(&state.Progress); {
	case c.progress.RunID != c.target.RunID:
		return true, c.startTimeline(ctx, "")
	case c.progress.Generation != c.Shard.GetReplica().GetStatus().Generation:
		return true, c.startTimeline(ctx, "the shard has had a forced recovery")
	case !audit.brokenSlots.IsEmpty():
		return true, c.startTimeline(ctx, fmt.Sprintf("the archive lacks a file that slots %s need", audit.brokenSlots))
	case len(state.Changes) > maxOwnershipChanges:
		return true, c.startTimeline(ctx, fmt.Sprintf("over %d migrations have ended while the archive was unreachable", maxOwnershipChanges))
	}
	if err := c.advanceBase(ctx); err != nil {
		return true, err
	}
	if c.isFlushRequested.Swap(false) {
		c.segmentDueAt = time.Time{}
	}
	isLogLong := c.Shard.GetReplica().CountLogBytesAfter(c.progress.Index) >= segmentTargetBytes
	if len(state.Changes) == 0 && !isLogLong && time.Now().Before(c.segmentDueAt) {
		return false, nil
	}
	return true, c.archiveSegment(ctx)
}

func (a *Archiver) serveFlush(_ context.Context, request api.FlushArchiveRequest) (api.Empty, error) {
	c, err := a.getCoordinator(request.Shard)
	if err == nil {
		c.Shard.GetClock().ObserveRemote(request.Through)
		c.isFlushRequested.Store(true)
	}
	return api.Empty{}, err
}

// startTimeline gives up the log that the archive lacks. gapCause is empty for the first timeline of a run.
func (c *coordinator) startTimeline(ctx context.Context, gapCause string) error {
	if err := c.observeArchivedEnd(ctx); err != nil {
		return err
	}
	p := &c.progress
	p.RunID, p.Generation = c.target.RunID, c.Shard.GetReplica().GetStatus().Generation
	if gapCause != "" {
		c.Logger.Error("the archive has a gap; taking a new base", "after", p.Timestamp.String(), "cause", gapCause)
		p.GapCount, p.GapCause = p.GapCount+1, fmt.Sprintf("after %s, because %s", p.Timestamp, gapCause)
	}
	c.compactedSince, c.segmentDueAt = time.Time{}, time.Time{}
	return c.Driver.CommitArchiveProgress(c.leader, protocol.KindStartTimeline, &p.ArchiveProgress)
}

// observeArchivedEnd keeps a new timeline from overlapping the earlier ones. An unconfirmed clock continues from the
// last entry of the log, which precedes the end of the archive if the shard has lost entries.
func (c *coordinator) observeArchivedEnd(ctx context.Context) error {
	if c.Shard.GetClock().ReadPhysicalState().IsConfirmed {
		return nil
	}
	root, err := c.locations.openRoot(ctx, c.target)
	if err != nil {
		return err
	}
	end, err := changelog.FindShardEnd(ctx, root, c.Shard.ID())
	if err == nil {
		c.Shard.GetClock().ObserveTimestamp(end)
	}
	return err
}

func (c *coordinator) commitProgress() error {
	return c.Driver.CommitArchiveProgress(c.leader, protocol.KindAdvanceArchive, &c.progress.ArchiveProgress)
}

// archiveSegment archives the log up to the next change of ownership, or up to the present.
func (c *coordinator) archiveSegment(ctx context.Context) error {
	p, startedAt, status := &c.progress, time.Now(), c.Shard.GetReplica().GetStatus()
	closed, err := c.leader.AdvanceClosedPosition(ctx)
	if err != nil {
		return err
	}
	markers, err := c.writeInexactMarkers(ctx)
	if err != nil {
		return err
	}
	request := &segmentRequest{
		Target: c.target, Span: p.Span, After: shard.LogPosition{Index: p.Index, Timestamp: p.Timestamp}, SegmentStart: p.SegmentEnd,
		ThroughIndex: closed.Index, GroupID: status.GroupID, Generation: p.Generation, ChecksContinuity: c.continuousSpan != p.Span.SpanID,
		InexactMarkers: markers,
	}
	if version := c.Shard.GetReplica().GetClusterVersion(); version != c.recordedVersion {
		request.NewVersion = version
	}
	// The state is read after the closed position, so it has every change up to that.
	changes := c.Driver.GetArchiveState().Changes
	if len(changes) > 0 {
		closed = shard.LogPosition{Index: changes[0].Index, Timestamp: changes[0].Timestamp}
		request.ThroughIndex, request.EndsSpan = closed.Index, true
	}
	result := segmentResult{Through: closed, SegmentEnd: closed.Timestamp}
	if !p.Span.Slots.Union(p.Span.Revoked).IsEmpty() {
		result, err = c.requestSegment(ctx, request)
	}
	if errors.Is(err, errLogLost) || transport.HasCode(err, codeDiverged) {
		return c.startTimeline(ctx, err.Error())
	} else if err != nil {
		return err
	}
	if result.IsContinuous {
		c.continuousSpan = p.Span.SpanID
	}
	p.addSegment(result)
	if p.Index == closed.Index && request.EndsSpan {
		c.base.excludeSlots(p.startSpan(changes[0]))
		c.segmentDueAt = time.Time{}
	} else if p.Index == closed.Index {
		c.segmentDueAt = startedAt.Add(segmentInterval)
	}
	p.renewBasesIfDue(c.target.BaseInterval, c.Shard.Store().EstimateBytes(p.Span.Slots))
	return c.commitProgress()
}

// writeInexactMarkers follows the closing of a timestamp, and precedes the segment up to it. It returns all that have not expired.
func (c *coordinator) writeInexactMarkers(ctx context.Context) (markers []changelog.InexactMarker, _ error) {
	for _, interval := range c.Shard.ReadInexactIntervals() {
		marker := changelog.InexactMarker{InexactInterval: interval, Shard: c.Shard.ID(), Timeline: c.progress.Span.Timeline}
		isExpired := interval.Last != 0 && c.progress.Timestamp.GetDurationSince(interval.Last) > c.target.Retention
		if isExpired {
			continue
		} else if markers = append(markers, marker); slices.Contains(c.writtenMarkers, marker) {
			continue
		}
		err := c.locations.writeToRoot(ctx, c.target, func(root objectstore.Root) error { return changelog.WriteInexactMarker(ctx, root, marker) })
		if err != nil {
			return nil, err
		}
		c.writtenMarkers = append(c.writtenMarkers, marker)
	}
	return markers, nil
}

var errLogLost = errors.New("no replica has kept the log that the archive lacks")

// requestSegment tries each reachable replica once.
func (c *coordinator) requestSegment(ctx context.Context, request *segmentRequest) (result segmentResult, _ error) {
	addresses, isAnyAbsent := c.writers.rankReplicas(c.Archiver)
	var failure error
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, segmentTimeout)
		err := c.runOnReplica(callContext, address, func(ctx context.Context) (err error) {
			result, err = writeSegment.Call(ctx, c.Endpoint, address, request)
			return err
		})
		cancel()
		if err == nil {
			c.compactedSince = time.Time{}
			c.recordedVersion = max(c.recordedVersion, request.NewVersion)
			c.writers.recordSuccess(address)
			c.report.setWriter(address)
			return result, nil
		}
		if transport.HasCode(err, codeDiverged) {
			return result, err
		}
		c.writers.recordFailure(address)
		if !transport.HasCode(err, codeCompacted) {
			failure = err
		}
	}
	if failure != nil {
		c.compactedSince = time.Time{}
		return result, failure
	}
	if c.compactedSince.IsZero() {
		c.compactedSince = time.Now()
	}
	if isAnyAbsent && time.Since(c.compactedSince) < absentReplicaTimeout {
		return result, fmt.Errorf("only a replica that is down may have log index %d", request.After.Index+1)
	}
	return result, errLogLost
}
