package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/slotkv/slotkv/internal/base/clock"
)

// spoolSyncInterval spaces the syncs of the spool, and so adds to the lag.
const spoolSyncInterval = 50 * time.Millisecond

// reservedBytesPerShard exceeds what a follower writes between two calls of checkFreeSpace.
const reservedBytesPerShard = 4 * linkBufferBytes

// checkFreeSpace fails at the reserve. The applied part of a spool is freed only after a state file has been written.
func (f *follower) checkFreeSpace() error {
	var stats unix.Statfs_t
	directory := filepath.Dir(f.pathPrefix)
	if err := unix.Statfs(directory, &stats); err != nil {
		return fmt.Errorf("statfs %s: %w", directory, err)
	} else if freeBytes := int64(stats.Bavail) * stats.Bsize; stats.Blocks > 0 && freeBytes < f.reservedBytes {
		return fmt.Errorf("%s is full: it has %d free bytes, expected at least %d", directory, freeBytes, f.reservedBytes)
	}
	return nil
}

func (f *follower) closeLink() {
	if f.link != nil {
		f.link.close()
		f.link = nil
	}
}

// retryLink calls receive again after each linkError. The source may be down for any length of time.
func (f *follower) retryLink(ctx context.Context, receive func() error) error {
	for {
		err := receive()
		if _, isLinkError := errors.AsType[linkError](err); !isLinkError {
			return err
		}
		delay := max(f.recordLinkFailure(err), retryInterval)
		f.closeLink()
		if delay > retryInterval && ctx.Err() == nil {
			f.reporter.reportFinding(Finding{Reason: fmt.Sprintf(
				"slots %s: the link failed during or soon after %d snapshots in a row (%v); the source's log has the cause, and the next attempt is in %s",
				f.slots, f.failedSnapshotCount, err, delay)})
		}
		f.runLocked(func() { f.linkFailure = err })
		if err := clock.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (f *follower) ensureLink(ctx context.Context) (err error) {
	if state := f.getState(); f.link == nil {
		var target *linkTarget
		if target, err = f.selectLinkTarget(ctx); err != nil {
			return linkError{err}
		}
		f.runLocked(func() { f.linkTarget, f.linkConflict = target, nil })
		f.link, err = openLink(ctx, &f.source.Pool, *target, state.ReplicationID, state.ReceivedOffset, f.setSnapshotLink)
		f.runLocked(func() { f.linkFailure, f.snapshotLink = err, nil })
	}
	return err
}

func (f *follower) setSnapshotLink(l *link) { f.runLocked(func() { f.snapshotLink = l }) }

// receiveSnapshot starts a generation.
func (f *follower) receiveSnapshot(ctx context.Context) error {
	f.setPhase("receiving", 0)
	if err := f.ensureLink(ctx); err != nil {
		return err
	}
	file, err := os.OpenFile(f.getSnapshotPath(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	f.setSnapshotLink(f.link)
	defer f.setSnapshotLink(nil)
	output := io.MultiWriter(writerFunc(func([]byte) error { return f.checkFreeSpace() }), file)
	if err := os.WriteFile(f.getSpoolPath(), nil, 0o600); err != nil {
		return err
	} else if err := f.link.copySnapshot(output, func(fraction float64) { f.setPhase("receiving", fraction) }); err != nil {
		return err
	} else if err := file.Sync(); err != nil {
		return err
	}
	f.link.hasSnapshot, f.link.streamStartedAt = false, time.Now()
	return f.saveState(func(state *followerState) {
		offset := f.link.offset
		*state = followerState{
			Generation: makeGeneration(state.Generation), ReplicationID: f.link.replicationID,
			SnapshotOffset: offset, ReceivedOffset: offset, AppliedOffset: offset, IsSnapshotOfReplica: f.link.address != f.link.primary,
		}
	})
}

// receiveStream appends the stream to the spool until an error. The link may outlive ctx, but not linkContext.
func (f *follower) receiveStream(ctx, linkContext context.Context, spool *os.File) error {
	if spaceErr := f.checkFreeSpace(); spaceErr != nil {
		// The source's backlog holds the stream while the destination catches up.
		return cmp.Or[error](f.saveCheckpoint(spool, func(*followerState) {}), linkError{spaceErr})
	} else if err := f.ensureLink(linkContext); err != nil {
		return err
	} else if f.link.hasSnapshot {
		return fmt.Errorf("%s cannot continue from offset %d, so %w", f.link.address, f.getState().ReceivedOffset, errSnapshotNeeded)
	}
	var saved followerState
	err := f.copyStream(ctx, spool, &saved)
	if _, isLinkError := errors.AsType[linkError](err); !isLinkError && !errors.Is(err, ctx.Err()) {
		return err // A sync that is repeated after a failure proves nothing.
	}
	// The source may be lost, and then cannot send the last bytes again.
	return cmp.Or(f.syncSpool(spool, &saved), err)
}

func (f *follower) copyStream(ctx context.Context, spool *os.File, saved *followerState) error {
	l, buffer := f.link, make([]byte, linkBufferBytes)
	for receivedAt := time.Now(); ctx.Err() == nil; {
		if err := f.syncSpool(spool, saved); err != nil {
			return err
		} else if err := l.sendHeartbeat(); err != nil {
			return err
		} else if err := f.getLinkConflict(); err != nil {
			return linkError{err}
		} else if primary := f.getPrimary(); primary != l.primary {
			return linkError{fmt.Errorf("the primary has changed from %s to %s", l.primary, primary)}
		} else if time.Since(receivedAt) > linkTimeout {
			return linkError{fmt.Errorf("source %s has sent nothing for %s", l.address, linkTimeout)}
		}
		readErr := l.SetReadDeadline(time.Now().Add(spoolSyncInterval))
		for readErr == nil {
			var count int
			if count, readErr = l.reader.Read(buffer); count > 0 {
				if _, err := spool.WriteAt(buffer[:count], l.offset-saved.SnapshotOffset); err != nil {
					return err
				}
				l.offset, receivedAt = l.offset+int64(count), time.Now()
				readErr = cmp.Or(f.checkFreeSpace(), readErr)
			}
		}
		if !errors.Is(readErr, os.ErrDeadlineExceeded) {
			return linkError{readErr}
		}
	}
	return ctx.Err()
}

// syncSpool makes the received bytes durable and available to apply, and frees the disk space of the applied ones.
func (f *follower) syncSpool(spool *os.File, saved *followerState) error {
	if f.link.offset == saved.ReceivedOffset && f.getState() == *saved {
		return nil
	} else if err := spool.Sync(); err != nil {
		return err
	}
	err := f.saveCheckpoint(spool, func(state *followerState) {
		state.ReplicationID, state.ReceivedOffset = f.link.replicationID, f.link.offset
		*saved = *state
	})
	if err != nil {
		return err
	}
	select {
	case f.hasReceived <- struct{}{}:
	default:
	}
	return nil
}

// saveCheckpoint is saveState, and frees the part of the spool that precedes the saved checkpoint.
func (f *follower) saveCheckpoint(spool *os.File, change func(*followerState)) error {
	var appliedBytes int64
	err := f.saveState(func(state *followerState) {
		change(state)
		appliedBytes = state.AppliedOffset - state.SnapshotOffset
	})
	if err == nil && appliedBytes > 0 {
		// A file system without holes keeps the space until the import ends.
		_ = unix.Fallocate(int(spool.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, appliedBytes)
	}
	return err
}
