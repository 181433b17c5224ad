package replica

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/raft/core"
)

// The entries after a snapshot may outgrow the log that the leader can retain during its transfer. The leader then sends
// the oldest on spoolStream, and the recipient stores them until it has installed the snapshot. Each frame is
// an append, and a keepalive is one without entries.
const (
	spoolStream = "spool"

	spooledAppendBytes = 1 << 20
	// Spooling starts when the entries have 1/spoolStartDivisor of the log that may be retained, and then keeps
	// them at 1/spoolTargetDivisor. Above twice that, the snapshot leaves the link to the entries.
	spoolStartDivisor  = 2
	spoolTargetDivisor = 8
	// A paused snapshot uses the link until its sockets are empty. So spooling starts earlier if less than
	// minHeadroomBytes of the log would remain, and the log may exceed its limit by half.
	minHeadroomBytes = 128 << 20

	spoolPollInterval      = 20 * time.Millisecond
	spoolKeepaliveInterval = time.Second
	// maxSnapshotPause keeps the connections of a snapshot from timing out.
	maxSnapshotPause = 2 * time.Second
)

// spoolSender belongs to one transfer of a snapshot.
type spoolSender struct {
	*Replica
	recipient     core.Member
	snapshotIndex uint64
	// sentIndex is the last entry that the snapshot or the spool holds. The log is retained after it.
	sentIndex   atomic.Uint64
	isSpooling  atomic.Bool
	hasSpooled  atomic.Bool
	isInstalled atomic.Bool
	cancel      context.CancelFunc
	stopped     chan struct{}
}

func (r *Replica) startSpoolSender(ctx context.Context, recipient core.Member, snapshotIndex uint64) *spoolSender {
	ctx, cancel := context.WithCancel(ctx)
	s := &spoolSender{Replica: r, recipient: recipient, snapshotIndex: snapshotIndex, cancel: cancel, stopped: make(chan struct{})}
	s.sentIndex.Store(snapshotIndex)
	r.spoolSenders.Store(s, nil)
	go func() {
		err := s.sendEntries(ctx)
		if err == nil {
			s.followReplication(ctx)
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot spool entries on the recipient of a snapshot", "peer", recipient.Address, "error", err)
		}
		s.isSpooling.Store(false)
		r.spoolSenders.Delete(s)
		close(s.stopped)
	}()
	return s
}

func (s *spoolSender) stopSending() {
	s.cancel()
	<-s.stopped
}

// finishTransfer follows the installation, and returns once the recipient has acknowledged all spooled entries or the spool has failed.
func (s *spoolSender) finishTransfer() {
	if s.isInstalled.Store(true); s.isSpooling.Load() {
		<-s.stopped
	}
}

// exceedsShare reports whether the unsent entries exceed 1/divisor of the log that may be retained.
func (s *spoolSender) exceedsShare(divisor int64) bool {
	usedBytes, maxBytes := s.MeasureRetainedLog(s.sentIndex.Load())
	return maxBytes > 0 && usedBytes > maxBytes/divisor
}

func (s *spoolSender) isSpoolingDue() bool {
	usedBytes, maxBytes := s.MeasureRetainedLog(s.sentIndex.Load())
	return s.exceedsShare(spoolStartDivisor) || maxBytes-usedBytes < minHeadroomBytes && s.exceedsShare(spoolTargetDivisor)
}

// yieldLink is the argument of BulkSnapshot.SendTo.
func (s *spoolSender) yieldLink() {
	for start := time.Now(); s.isSpooling.Load() && s.exceedsShare(spoolTargetDivisor/2) && time.Since(start) < maxSnapshotPause; {
		time.Sleep(spoolPollInterval)
	}
}

func (s *spoolSender) sendEntries(ctx context.Context) error {
	for !s.isSpoolingDue() {
		if err := clock.Sleep(ctx, spoolPollInterval); err != nil {
			return err
		}
	}
	s.isSpooling.Store(true)
	socket, err := s.config.Endpoint.DialStream(ctx, s.recipient.Address, formatName(s.config.Group, spoolStream))
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	s.logger.Info("spooling entries on the recipient of a snapshot", "peer", s.recipient.Address, "index", s.sentIndex.Load())
	for sentAt := time.Now(); ; {
		isAcknowledged, err := s.pollAcknowledgement()
		if err != nil || isAcknowledged {
			return err
		}
		switch {
		case s.exceedsShare(spoolTargetDivisor) && queryNode(s.Replica, s.hasEntriesToSpool):
			err, sentAt = s.sendAppend(socket, spooledAppendBytes), time.Now()
		case time.Since(sentAt) >= spoolKeepaliveInterval:
			err, sentAt = s.sendAppend(socket, 0), time.Now()
		default:
			err = clock.Sleep(ctx, spoolPollInterval)
		}
		if err != nil {
			return err
		}
	}
}

// followReplication keeps yieldLink in effect until the installation, for a log-only recipient whose entries travel through Raft.
// The snapshot does not wait for a replication that has stalled.
func (s *spoolSender) followReplication(ctx context.Context) {
	for advancedAt := time.Now(); !s.isInstalled.Load() && clock.Sleep(ctx, spoolPollInterval) == nil; {
		if index := queryNode(s.Replica, func() uint64 { return s.node.GetMatchIndex(s.recipient.ID) }); index > s.sentIndex.Load() {
			s.sentIndex.Store(index)
			advancedAt = time.Now()
		}
		s.isSpooling.Store(time.Since(advancedAt) < maxSnapshotPause)
	}
}

// hasEntriesToSpool runs in a step of the node.
func (s *spoolSender) hasEntriesToSpool() bool {
	return s.sentIndex.Load() < s.node.GetAppliedIndex() && !s.node.IsReplicatingTo(s.recipient.ID)
}

// pollAcknowledgement is also true for a log-only recipient, which gets the entries through Raft.
func (s *spoolSender) pollAcknowledgement() (isAcknowledged bool, err error) {
	s.runStep(func() { isAcknowledged, err = s.node.PollAcknowledgement(s.recipient.ID, s.sentIndex.Load()) })
	return isAcknowledged, err
}

func (s *spoolSender) sendAppend(socket net.Conn, maxBytes uint64) (err error) {
	var message *raftpb.Message
	s.runStep(func() { message, err = s.node.MakeSpooledAppend(s.recipient.ID, s.sentIndex.Load(), maxBytes) })
	if err == nil {
		message.Entries, err = s.log.Load(message.Entries)
	}
	if err != nil {
		return err
	}
	body, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	s.hasSpooled.Store(true)
	s.sentIndex.Store(message.GetCommit())
	return frameWriter{socket}.sendFrame(body)
}

// findSpooledIndex returns the index after which the spools of this leader still need entries, and at most maxIndex.
func (r *Replica) findSpooledIndex(maxIndex uint64) uint64 {
	for sender := range r.spoolSenders.Range {
		index := sender.(*spoolSender).sentIndex.Load()
		if usedBytes, maxBytes := r.MeasureRetainedLog(index); usedBytes <= maxBytes+maxBytes/2 {
			maxIndex = min(maxIndex, index)
		}
	}
	return maxIndex
}

// IsSendingSnapshotBefore reports whether the recipient of a running transfer will apply the entry at index.
func (r *Replica) IsSendingSnapshotBefore(index uint64) bool {
	for sender := range r.spoolSenders.Range {
		if sender.(*spoolSender).snapshotIndex < index {
			return true
		}
	}
	return false
}
