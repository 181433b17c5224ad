package importer

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/operator/importer/protocol"
)

const (
	lagPollInterval = 10 * time.Millisecond
	// maxReadyRoundDuration bounds the last round of a follower that is reported as ready. The final round takes about as long.
	maxReadyRoundDuration = 2 * time.Second
)

// readSourceOffset returns the end of the primary's stream. It fails unless the follower has that history.
func (f *follower) readSourceOffset(ctx context.Context) (offset, generation int64, err error) {
	info, err := f.source.readInfo(ctx, f.getPrimary(), "replication")
	if err != nil {
		return 0, 0, err
	}
	return f.parseSourceOffset(info)
}

func (f *follower) parseSourceOffset(info map[string]string) (offset, generation int64, err error) {
	state := f.getState()
	if info["role"] != "master" || info["master_replid"] != state.ReplicationID {
		return 0, 0, fmt.Errorf("source %s is not the primary that is being followed", f.getPrimary())
	}
	offset, err = strconv.ParseInt(info["master_repl_offset"], 10, 64)
	return offset, state.Generation, err
}

// waitForZeroLag returns the write count, once f has applied all that its primary had at the call.
func (f *follower) waitForZeroLag(ctx context.Context) (writeCount int64, err error) {
	var targetOffset, targetGeneration int64
	for checkedAt := time.Now(); ; {
		var state protocol.FollowerState
		var isFenced bool
		f.runLocked(func() { state, writeCount, isFenced = f.state, f.writeCount, f.isFenced })
		switch delay := lagPollInterval; {
		case state.Generation != targetGeneration || targetGeneration == 0:
			if targetOffset, targetGeneration, err = f.readSourceOffset(ctx); err != nil { // The progress shows a failure.
				err = clock.Sleep(ctx, retryInterval)
			}
		case isFenced && state.Phase == protocol.Streaming && state.AppliedOffset >= targetOffset:
			return writeCount, nil
		case time.Since(checkedAt) < retryInterval:
			err = clock.Sleep(ctx, delay)
		default:
			if _, _, readErr := f.readSourceOffset(ctx); readErr != nil {
				targetGeneration = 0 // A new primary may never reach targetOffset.
			}
			checkedAt = time.Now()
		}
		if err != nil {
			return 0, err
		}
	}
}

// pollLag reports the lag, and first saves the primary's offset for Release if the importer has not received that much.
func (f *follower) pollLag(ctx context.Context) (err error) {
	info, _ := f.source.readInfo(ctx, f.getPrimary(), "replication") // Without info, the lag is unknown.
	offset, polled := parseOffset(info["master_repl_offset"]), f.getState()
	if canContinueStream(info, polled, true) && offset != polled.SourceOffset && max(offset, polled.SourceOffset) > polled.ReceivedOffset {
		err = f.saveState(func(state *protocol.FollowerState) {
			if state.Generation == polled.Generation {
				state.SourceOffset = offset
			}
		})
	}
	f.reportProgress(ctx, info)
	return err
}

func (f *follower) reportProgress(ctx context.Context, info map[string]string) {
	sourceOffset, _, err := f.parseSourceOffset(info)
	progress := Progress{Source: f.getName(), LagBytes: -1}
	f.runLocked(func() {
		if err == nil {
			progress.LagBytes = max(sourceOffset-f.state.AppliedOffset, 0)
		}
		progress.Phase, progress.Fraction, progress.PendingKeyCount = f.activity, f.fraction, f.comparison.CountPendingKeys()
		switch streamBytes := f.state.AppliedOffset - f.state.SnapshotOffset; {
		case f.state.Phase != protocol.Streaming:
		case f.comparison.GetPhase() == protocol.Scanning:
			progress.Phase = "following and comparing"
		default:
			progress.Phase, progress.Fraction = "following", min(float64(streamBytes+1)/float64(streamBytes+max(progress.LagBytes, 0)+1), 0.99)
			// No round ends while the source is unreachable, or is moving slots.
			if f.comparison.GetPhase() == protocol.Scanned && time.Since(f.lastRoundStartedAt) < 2*maxReadyRoundDuration {
				progress.Phase = "following, ready to finish"
			}
		}
		if f.linkFailure != nil {
			progress.Phase += fmt.Sprintf(" (disconnected from %s: %v)", f.primary, f.linkFailure)
		} else if failure := cmp.Or(f.scanFailure, f.roundFailure); failure != nil {
			progress.Phase += fmt.Sprintf(" (the comparison is retried: %v)", failure)
		}
	})
	if ctx.Err() == nil {
		f.reporter.reportProgress(progress)
	}
}
