package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/slotkv/slotkv/internal/migration/failpoint"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/raft/replica"
	"github.com/slotkv/slotkv/internal/shard"
)

const (
	// maxUnacknowledgedEntries bounds the proposals of one stream; at the limit it is not read.
	maxUnacknowledgedEntries = 8
)

// importSession is the destination's end of an import stream, for one leader term.
type importSession struct {
	mover  *Mover
	leader *shard.Leader
	stream *stream
	// credits holds one token for each unacknowledged entry, so sending to results never blocks.
	credits chan struct{}
	results chan importResult
	warming importWarming
}

type importResult struct {
	kind protocol.Kind
	ack  protocol.Ack
	// transferredBytes is the size of the payload, or of the table that it names.
	transferredBytes int
}

func (m *Mover) serveImportStream(connection net.Conn, sender string) {
	session := importSession{
		mover: m, leader: m.shard.GetLeader(), stream: newStream(connection),
		credits: make(chan struct{}, maxUnacknowledgedEntries), results: make(chan importResult, maxUnacknowledgedEntries),
	}
	hello := m.newHandshake(session.leader != nil)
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
		m.config.Logger.Info("import stream ended", "sender", sender, "error", err)
	}
}

func (m *Mover) newHandshake(isLeader bool) handshake {
	status := m.shard.GetReplica().GetStatus()
	hello := handshake{IsLeader: isLeader, Leader: status.Leader, Term: status.Term}
	for _, member := range status.Members {
		if member.Address != m.config.Endpoint.GetAddress() {
			hello.Replicas = append(hello.Replicas, member.Address)
			hello.HasInactiveReplica = hello.HasInactiveReplica || !member.IsActive
		}
	}
	hello.Replicas = append(hello.Replicas, m.config.Endpoint.GetAddress())
	return hello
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
	if err := s.mover.checkImportSpace(entry); err != nil {
		if entry.Kind != protocol.KindBeginImport {
			return err // The source reconnects and probes, and the rejection of a probe aborts its export.
		}
		s.results <- importResult{kind: entry.Kind, ack: protocol.Ack{Rejection: err.Error()}}
		return nil
	}
	transferredBytes := 0
	switch entry.Kind {
	case protocol.KindBeginImport:
		// The source probes only with nothing in flight, so this answer keeps the order.
		if ack := s.mover.describeImport(entry); ack.IsImporting {
			s.results <- importResult{kind: entry.Kind, ack: ack}
			return nil
		}
	case protocol.KindImportChunk, protocol.KindImportChanges:
		var err error
		if transferredBytes, err = s.admitPayload(ctx, entry); err != nil {
			return err
		}
	case protocol.KindActivate, protocol.KindDiscard:
	default:
		return fmt.Errorf("an import stream does not carry %s entries", entry.Kind)
	}
	kind := entry.Kind
	s.leader.Propose(proposal, func(outcome replica.Outcome, result any) {
		// Any other outcome ends the leader term, and with it the stream.
		if outcome == replica.Committed {
			s.results <- importResult{kind, result.(protocol.Ack), transferredBytes}
		}
	})
	return nil
}

// admitPayload checks the payload of entry and waits until the destination can take it. It returns
// the size of the payload, or of the table that it names.
func (s *importSession) admitPayload(ctx context.Context, entry *protocol.Entry) (transferredBytes int, err error) {
	if entry.IsStaged {
		table, err := decodeStagedTable(entry)
		if err == nil {
			err = s.mover.checkTableIsStaged(table)
		}
		if err != nil {
			return 0, err
		}
		return int(table.FileBytes), s.mover.importLimiter.waitForPayload(ctx, protocol.Payload{OperationCount: table.KeyCount, ByteCount: table.ByteCount})
	}
	payload, err := measurePayload(entry)
	switch {
	case err != nil:
	case entry.Kind == protocol.KindImportChanges && entry.IsLast:
		return len(entry.Payload), nil // Clients are waiting for the drain.
	case entry.Kind == protocol.KindImportChanges:
		// Reads wait for tables that are still being ingested, so the cutover must follow those.
		err = s.mover.shard.Store().WaitForTables(ctx)
		s.warming.start(ctx, s.mover, entry.Epoch)
	}
	if err != nil {
		return 0, err
	}
	return len(entry.Payload), s.mover.importLimiter.waitForPayload(ctx, payload)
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
			ack := pacedAck{Ack: result.ack}
			ack.IsWarming = s.warming.isRunning.Load()
			if result.kind == protocol.KindImportChunk {
				pace := s.mover.pacer.updatePace(time.Now(), s.leader.CommitStats(), result.transferredBytes)
				ack.BytesPerSecond = pace / float64(max(1, s.mover.countSnapshotImports()))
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

func (m *Mover) describeImport(entry *protocol.Entry) protocol.Ack {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.DescribeImport(entry.Epoch)
}

func (m *Mover) countSnapshotImports() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.CountSnapshotImports()
}
