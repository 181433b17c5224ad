package importer

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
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

var errShuttingDown = errors.New("it is shutting down, and would wait for the importer")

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

// findLinkConflict returns the reason why a link would now harm the primary at address, if any.
// A primary that does not answer has none.
func (f *follower) findLinkConflict(ctx context.Context, address string) error {
	reply, err := f.source.call(ctx, address, "INFO", "server", "replication")
	if err != nil {
		return nil
	}
	info := admin.ParseInfo(string(reply.Bytes))
	var isStreaming bool
	f.runLocked(func() { isStreaming = f.snapshotLink == nil && f.linkFailure == nil })
	if info["shutdown_in_milliseconds"] != "" && !hasReceivableWrites(info, f.getState(), isStreaming) {
		return errShuttingDown
	} else if info["min_slaves_good_slaves"] == "" || f.isSourcePaused {
		return nil
	}
	minCount, maxLagSeconds := f.source.readConfig(ctx, address, "min-replicas-to-write", 1), f.source.readConfig(ctx, address, "min-replicas-max-lag", 10)
	if count := countGoodReplicas(info, maxLagSeconds); count < minCount {
		return fmt.Errorf("it has %d good replicas, and the importer would count toward min-replicas-to-write %d", count, minCount)
	}
	return nil
}

// hasReceivableWrites reports whether the primary has writes after state.ReceivedOffset, and can send them without a snapshot.
// A link that is streaming does not depend on the backlog.
func hasReceivableWrites(info map[string]string, state followerState, isStreaming bool) bool {
	firstOffset, _ := strconv.ParseInt(info["repl_backlog_first_byte_offset"], 10, 64)
	lastOffset, _ := strconv.ParseInt(info["master_repl_offset"], 10, 64)
	hasHistory := state.ReplicationID != "" && (state.ReplicationID == info["master_replid"] || state.ReplicationID == info["master_replid2"])
	return hasHistory && state.ReceivedOffset < lastOffset && (isStreaming || state.ReceivedOffset+1 >= firstOffset)
}

// readConfig returns defaultValue if the source refuses CONFIG GET.
func (s *source) readConfig(ctx context.Context, address, name string, defaultValue int) int {
	if reply, err := s.call(ctx, address, "CONFIG", "GET", name); err == nil && len(reply.Elements) == 2 {
		if value, err := strconv.Atoi(string(reply.Elements[1].Bytes)); err == nil {
			return value
		}
	}
	return defaultValue
}

// countGoodReplicas reads the fields "slaveN:ip=...,port=...,state=...,offset=...,lag=...". An importer has port 0.
func countGoodReplicas(info map[string]string, maxLagSeconds int) (count int) {
	for index := 0; info["slave"+strconv.Itoa(index)] != ""; index++ {
		fields := map[string]string{}
		for field := range strings.SplitSeq(info["slave"+strconv.Itoa(index)], ",") {
			name, value, _ := strings.Cut(field, "=")
			fields[name] = value
		}
		if lagSeconds, _ := strconv.Atoi(fields["lag"]); fields["port"] != "0" && fields["state"] == "online" && lagSeconds <= maxLagSeconds {
			count++
		}
	}
	return count
}

// refreshLinkConflict makes the receiver close its link while there is a conflict.
func (f *follower) refreshLinkConflict(ctx context.Context) error {
	conflict := f.findLinkConflict(ctx, f.getPrimary())
	f.runLocked(func() {
		if f.linkConflict = conflict; errors.Is(conflict, errShuttingDown) && f.snapshotLink != nil {
			_ = f.snapshotLink.Close()
		}
	})
	return conflict
}

func (f *follower) getLinkConflict() (conflict error) {
	f.runLocked(func() { conflict = f.linkConflict })
	return conflict
}
