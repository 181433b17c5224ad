package importer

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/slotkv/slotkv/internal/operator/admin"
)

// A primary takes the importer for a replica, but it can never become a primary, and it discards a write that
// the source loses. This file keeps the source from relying on it, waiting for it, or forking for it repeatedly.

const (
	// stableLinkDuration is how long a link must stream for its snapshot to count as a success.
	stableLinkDuration = time.Minute
	maxSnapshotDelay   = 5 * time.Minute
	// ineligibleVersion predates the replication of CLUSTER SETSLOT, which fails unless each newer replica acknowledges it.
	ineligibleVersion = "7.2.0"
)

var (
	errShuttingDown    = errors.New("it is shutting down, and would wait for the importer")
	errCountsAsReplica = errors.New("it would count the importer toward min-replicas-to-write")
	errReplicaOffline  = errors.New("the replica has no link to its primary")
)

// sendHeartbeat keeps the link open without acknowledging any write. WAIT counts a replica whose offset
// is at least that of the write, and FAILOVER elects the first one whose offset equals the primary's.
func (l *link) sendHeartbeat() error {
	args := []string{"REPLCONF"}
	if l.isVersionDeclared {
		args = append(args, "version", ineligibleVersion) // The ACK after it suppresses the reply.
	}
	if l.offset == 0 {
		return l.send(append(args, "ACK", "1")...) // No command ends at offset 1.
	}
	return l.send(append(args, "ACK", "0")...)
}

// recordLinkFailure returns the delay before the next link: 0, 2, 6, 14 s and so on after consecutive snapshots that failed.
func (f *follower) recordLinkFailure(err error) time.Duration {
	switch l := f.link; {
	case l != nil && !l.hasSnapshot && time.Since(l.streamStartedAt) >= stableLinkDuration:
		f.failedSnapshotCount = 0
	case l != nil && l.isFullSync, errors.Is(err, errForkFailed):
		f.failedSnapshotCount++
		return min(time.Second<<min(f.failedSnapshotCount, 10)-2*time.Second, maxSnapshotDelay)
	}
	return 0
}

func (s *source) readLinkInfo(ctx context.Context, address string) (map[string]string, error) {
	reply, err := s.call(ctx, address, "INFO", "server", "replication")
	return admin.ParseInfo(string(reply.Bytes)), err
}

// findLinkConflict returns the reason why the node of info must have no link now, if any.
func (f *follower) findLinkConflict(info map[string]string) error {
	var isStreaming bool
	f.runLocked(func() { isStreaming = f.snapshotLink == nil && f.linkFailure == nil })
	state := f.getState()
	hasReceivableWrites := canContinueStream(info, state, isStreaming) && state.ReceivedOffset < parseOffset(info["master_repl_offset"])
	switch {
	case info["role"] == "master" && info["min_slaves_good_slaves"] != "" && !f.isSourcePaused:
		return errCountsAsReplica
	case info["shutdown_in_milliseconds"] != "" && !hasReceivableWrites:
		return errShuttingDown
	case info["master_link_status"] == "down" && !hasReceivableWrites:
		return errReplicaOffline
	}
	return nil
}

// parseOffset returns 0 for an absent field.
func parseOffset(field string) int64 {
	offset, _ := strconv.ParseInt(field, 10, 64)
	return offset
}

// canContinueStream reports whether the node of info can send the writes after state.ReceivedOffset without a snapshot.
// A link that is streaming does not depend on the backlog.
func canContinueStream(info map[string]string, state followerState, isStreaming bool) bool {
	hasHistory := state.ReplicationID != "" && (state.ReplicationID == info["master_replid"] || state.ReplicationID == info["master_replid2"])
	return hasHistory && (isStreaming || state.ReceivedOffset+1 >= parseOffset(info["repl_backlog_first_byte_offset"]))
}

// refreshLinkConflict makes the receiver close its link while there is a conflict. A node that does not answer has none.
func (f *follower) refreshLinkConflict(ctx context.Context) {
	var target *linkTarget
	if f.runLocked(func() { target = f.linkTarget }); target == nil {
		return
	}
	info, _ := f.source.readLinkInfo(ctx, target.address)
	conflict := f.findLinkConflict(info)
	f.runLocked(func() {
		if f.linkTarget != target {
			return
		}
		if f.linkConflict = conflict; conflict != nil && !errors.Is(conflict, errReplicaOffline) && f.snapshotLink != nil {
			_ = f.snapshotLink.Close()
		}
	})
}

func (f *follower) getLinkConflict() (conflict error) {
	f.runLocked(func() { conflict = f.linkConflict })
	return conflict
}
