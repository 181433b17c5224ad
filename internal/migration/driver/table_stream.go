package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage"
)

// On a stream, a table is a frame for each block of its file, an empty frame and its fileDigest.
// Every block but the last has a size that is a multiple of directAlignment.
const maxBlockBytes = 256 << 10

// stageRequest starts a stage stream. The table and the receiver's tableReply follow it.
type stageRequest struct {
	Table tableID `json:"table"`
	// Successors are the further replicas of the chain. Each forwards the table to the next, so
	// no machine sends it more than once.
	Successors []string `json:"successors"`
	// IsCacheable lets the leader, which serves the slots after the cutover, keep the table in the
	// page cache.
	IsCacheable bool `json:"is_cacheable,omitzero"`
}

type tableReply struct {
	Error string `json:"error,omitempty"`
}

func formatStageStreamName(destination api.ShardID) string {
	return fmt.Sprintf("stage/%d", destination)
}

// tableSender writes one table to a stream.
type tableSender struct {
	stream *stream
	buffer []byte
	// block is sent when it has reached its capacity.
	block  []byte
	hasher *xxh3.Hasher
	digest fileDigest
	// waitForPace precedes each block.
	waitForPace func(byteCount int) error
}

func newTableSender(stream *stream, blockBytes int, waitForPace func(byteCount int) error) *tableSender {
	buffer := acquireBlock()
	return &tableSender{stream: stream, buffer: buffer, block: buffer[:0:blockBytes], hasher: xxh3.New(), waitForPace: waitForPace}
}

func (s *tableSender) release() { releaseBlock(s.buffer) }

func (s *tableSender) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		count := min(len(data)-writtenBytes, cap(s.block)-len(s.block))
		s.block = append(s.block, data[writtenBytes:writtenBytes+count]...)
		if writtenBytes += count; len(s.block) == cap(s.block) {
			err = s.sendBlock()
		}
	}
	return writtenBytes, err
}

func (s *tableSender) sendBlock() error {
	block := s.block
	s.block = block[:0]
	if err := s.waitForPace(len(block)); err != nil {
		return err
	}
	s.digest.FileBytes += int64(len(block))
	_, _ = s.hasher.Write(block) // A hash never fails.
	return s.stream.writeBlock(block)
}

func (s *tableSender) finish() (fileDigest, error) {
	if len(s.block) > 0 {
		if err := s.sendBlock(); err != nil {
			return fileDigest{}, err
		}
	}
	s.digest.Checksum = s.hasher.Sum64()
	return s.digest, s.stream.endTable(s.digest)
}

func (s *stream) writeBlock(block []byte) error { return s.writeFrame(s.beginFrame(), block) }

func (s *stream) endTable(digest fileDigest) error {
	if err := s.writeBlock(nil); err != nil {
		return err
	}
	return s.writeJSON(digest)
}

func (s *stream) readTableReply() error {
	var reply tableReply
	if err := s.readJSON(&reply); err != nil {
		return err
	}
	if reply.Error != "" {
		return errors.New(reply.Error)
	}
	return nil
}

// dialPeerStream opens a stream that ends with ctx, and sends its request.
func (m *Mover) dialPeerStream(ctx context.Context, address, name string, request any) (*stream, error) {
	connection, err := m.config.Endpoint.DialStream(ctx, address, name)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	connected := newStream(connection)
	return connected, connected.writeJSON(request)
}

// dialStageChain sends request to the first of its successors, of which there is at least one.
func (m *Mover) dialStageChain(ctx context.Context, destination api.ShardID, request stageRequest) (*stream, error) {
	first := request.Successors[0]
	request.Successors = request.Successors[1:]
	return m.dialPeerStream(ctx, first, formatStageStreamName(destination), request)
}

// serveStageStream answers once this replica and all its successors hold the table durably.
func (m *Mover) serveStageStream(connection net.Conn, _ string) {
	predecessor := newStream(connection)
	var reply tableReply
	if err := m.runTask(context.Background(), func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, stageTimeout)
		defer cancel()
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		return m.stageFromStream(ctx, predecessor)
	}); err != nil {
		reply.Error = fmt.Sprintf("stage a table on %s: %v", m.config.Endpoint.GetAddress(), err)
		m.config.Logger.Info("cannot stage a table", "error", err)
	}
	_ = predecessor.writeJSON(reply) // The sender detects a broken connection.
}

func (m *Mover) stageFromStream(ctx context.Context, predecessor *stream) error {
	var request stageRequest
	if err := errors.Join(predecessor.readJSON(&request), request.Table.validate()); err != nil {
		return err
	}
	if len(request.Successors) == 0 {
		return m.receiveTable(predecessor, nil, request, nil)
	}
	successor, err := m.dialStageChain(ctx, m.shard.ID(), request)
	if err != nil {
		return err
	}
	if err := m.receiveTable(predecessor, successor, request, nil); err != nil {
		return err
	}
	return successor.readTableReply()
}

// receiveTable stores the table from source durably, and forwards it to successor unless that is nil.
// Its digest must equal the sender's, and expected unless that is nil.
func (m *Mover) receiveTable(source, successor *stream, request stageRequest, expected *fileDigest) error {
	m.scheduleStagingSweep()
	file, err := createTableFile(m.getTablePath(request.Table), !request.IsCacheable || !m.shard.IsLeader())
	if err != nil {
		return err
	}
	defer file.discard(m.lifetime)
	class := storage.BulkImport
	if expected != nil {
		class = storage.BulkRepair // The table's entry has committed.
	}
	hasher, buffer := xxh3.New(), acquireBlock()
	defer releaseBlock(buffer)
	for {
		block, err := source.appendFrame(buffer[:0])
		if err != nil {
			return err
		}
		if len(block) == 0 {
			break
		}
		if err := m.checkBulkWrite(class, len(block)); err != nil {
			return err
		}
		if successor != nil {
			if err := successor.writeBlock(block); err != nil {
				return err
			}
		}
		_, _ = hasher.Write(block) // A hash never fails.
		if err := file.writeBlock(block); err != nil {
			return err
		}
	}
	var digest fileDigest
	if err := source.readJSON(&digest); err != nil {
		return err
	}
	if computed := (fileDigest{file.size, hasher.Sum64()}); computed != digest || expected != nil && computed != *expected {
		return fmt.Errorf("the received table has digest %+v, expected %+v", computed, *cmp.Or(expected, &digest))
	}
	if successor != nil {
		if err := successor.endTable(digest); err != nil {
			return err
		}
	}
	return file.commit()
}

func sendTableFile(destination *stream, file *os.File) error {
	// The requester cannot apply any entry until it has the table.
	sender := newTableSender(destination, maxBlockBytes, func(int) error { return nil })
	defer sender.release()
	if _, err := io.Copy(sender, file); err != nil {
		return err
	}
	_, err := sender.finish()
	return err
}
