package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/migration/staging"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/failpoint"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// maxUnacknowledgedEntries bounds the proposals of one stream; at the limit it is not read.
	maxUnacknowledgedEntries = 8
)

// importSession is the destination's end of an import stream, for one leader term.
type importSession struct {
	driver *Driver
	leader *shard.Leader
	stream *stream
	// credits holds one token for each unacknowledged entry, so sending to results never blocks.
	credits             chan struct{}
	results             chan importResult
	warming             importWarming
	hasShortenedBacklog bool
}

type importResult struct {
	kind     protocol.Kind
	ack      protocol.Ack
	epoch    api.Epoch
	isStaged bool
}

func (d *Driver) serveImportStream(connection net.Conn, sender string) {
	session := importSession{
		driver: d, leader: d.shard.GetLeader(), stream: newStream(connection),
		credits: make(chan struct{}, maxUnacknowledgedEntries), results: make(chan importResult, maxUnacknowledgedEntries),
	}
	hello := handshake{IsLeader: session.leader != nil, RefusesStageStreams: true}
	hello.Leader, hello.Term = d.shard.GetReplica().GetLeader()
	if session.stream.writeJSON(hello) != nil || !hello.IsLeader {
		return
	}
	ctx, cancel := context.WithCancel(session.leader.Context())
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	go func() {
		defer cancel()
		session.sendAcks(ctx)
	}()
	if err := session.receiveEntries(ctx); ctx.Err() == nil && !errors.Is(err, io.EOF) {
		d.config.Logger.Info("import stream ended", "sender", sender, "error", err)
	}
}

func (s *importSession) receiveEntries(ctx context.Context) (err error) {
	proposal := shard.AppendOwnershipHeader(nil)
	headerBytes := len(proposal)
	for {
		select {
		case s.credits <- struct{}{}:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if proposal, err = s.stream.appendFrame(proposal[:headerBytes]); err != nil {
			return err
		}
		entry, err := protocol.DecodeEntry(proposal[headerBytes:])
		if err != nil {
			return err
		}
		failpoint.RunHook(StepReceive, string(entry.Kind))
		if err := s.handleEntry(ctx, entry, proposal); err != nil {
			return err
		}
	}
}

// handleEntry proposes entry. Apply validates it, so no decision depends on this leader's state.
func (s *importSession) handleEntry(ctx context.Context, entry *protocol.Entry, proposal []byte) error {
	if err := s.driver.checkImportSpace(entry); err != nil {
		if entry.Kind != protocol.KindBeginImport {
			return err // The source reconnects and probes, and the rejection of a probe aborts its export.
		}
		s.results <- importResult{kind: entry.Kind, ack: protocol.Ack{Rejection: err.Error()}}
		return nil
	}
	// An import delays the destination's own writers only once it may cut over.
	if !s.hasShortenedBacklog && (entry.Kind == protocol.KindBeginImport && !entry.Spec.IsPrepared() || entry.Kind == protocol.KindImportChanges && !entry.IsAwaitingRelease) {
		s.hasShortenedBacklog = true
		s.leader.ShortenBacklog(ctx)
	}
	switch entry.Kind {
	case protocol.KindBeginImport:
		// The source probes only with nothing in flight, so this answer keeps the order.
		if ack := s.driver.describeImport(entry); ack.IsImporting {
			s.warming.startEarlyRound(ctx, s.driver, entry.Epoch)
			s.results <- importResult{kind: entry.Kind, ack: ack, epoch: entry.Epoch}
			return nil
		}
		s.driver.pruneStagedByteCounters()
	case protocol.KindImportChunk, protocol.KindImportChanges:
		if err := s.admitPayload(ctx, entry); err != nil {
			return err
		}
	case protocol.KindActivate, protocol.KindDiscard:
	default:
		return fmt.Errorf("an import stream does not carry %s entries", entry.Kind)
	}
	if entry.Kind != protocol.KindImportChunk && entry.Kind != protocol.KindImportChanges {
		proposal = s.driver.encodeProposal(*entry)
	}
	committed := importResult{kind: entry.Kind, epoch: entry.Epoch, isStaged: entry.IsStaged}
	s.leader.Propose(proposal, func(outcome replica.Outcome, result any) {
		// Any other outcome ends the leader term, and with it the stream.
		if outcome == replica.Committed {
			committed.ack = result.(protocol.Ack)
			s.results <- committed
		}
	})
	return nil
}

// admitPayload checks the payload of entry and waits until the destination can take it.
func (s *importSession) admitPayload(ctx context.Context, entry *protocol.Entry) error {
	if entry.IsStaged {
		part, err := staging.DecodePart(entry)
		for _, table := range part.Tables {
			err = errors.Join(err, s.driver.staging.CheckTableIsStaged(part.ImportID, table))
		}
		if err != nil {
			return err
		}
		return s.driver.importLimiter.waitForPayload(ctx, protocol.Payload{OperationCount: part.KeyCount, ByteCount: part.ByteCount}, nil)
	}
	payload, err := measurePayload(entry)
	switch {
	case err != nil:
	case entry.Kind == protocol.KindImportChanges && entry.IsLast:
		return nil // Clients are waiting for the drain.
	case entry.Kind == protocol.KindImportChanges:
		// Reads wait for tables that are still being ingested, so the cutover must follow those.
		err = s.driver.shard.Store().WaitForTables(ctx)
		if s.warming.startLastRound(ctx, s.driver, entry.Epoch); entry.IsAwaitingRelease {
			s.warming.repeatLastRound(ctx, s.driver)
		}
	}
	if err != nil {
		return err
	}
	if entry.Kind == protocol.KindImportChunk {
		// The wait for one large record can outlast the source's timeouts, so it must count as progress.
		return s.driver.importLimiter.waitForPayload(ctx, payload, s.driver.staging.GetStagedByteCounter(entry.Epoch))
	}
	return s.driver.importLimiter.waitForPayload(ctx, payload, nil)
}

func (s *importSession) sendAcks(ctx context.Context) {
	for {
		select {
		case result := <-s.results:
			failpoint.RunHook(StepAcknowledge, string(result.kind))
			if result.kind == protocol.KindBeginImport && result.ack.Progress.IsSnapshotComplete {
				// The answer to a probe acknowledges the last chunk too, on another connection.
				failpoint.RunHook(StepAcknowledge, string(protocol.KindImportChunk))
			}
			ack := routedAck{Ack: result.ack, ClusterVersion: s.driver.shard.GetReplica().GetClusterVersion()}
			ack.TimestampLimit = s.driver.getTimestampLimit()
			ack.IsWarming = s.warming.isLastRoundRunning.Load()
			// Without the list of replicas, the source stages no tables.
			if result.kind == protocol.KindBeginImport || result.isStaged {
				ack.Leader, ack.Followers, ack.StagedBytes = s.driver.config.Endpoint.GetAddress(), s.driver.listFollowers(), s.driver.staging.GetStagedBytes(result.epoch)
			}
			if s.stream.writeJSON(ack) != nil {
				return
			}
			<-s.credits
		case <-ctx.Done():
			return
		}
	}
}

// describeImport answers a BeginImport entry whose import is live.
func (d *Driver) describeImport(entry *protocol.Entry) protocol.Ack {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if record, isLive := d.state.GetImport(entry.Epoch); !isLive || !record.Spec.IsSameMigration(entry.Spec) {
		return protocol.Ack{}
	}
	return d.state.DescribeImport(entry.Epoch)
}
