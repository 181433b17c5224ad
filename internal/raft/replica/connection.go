package replica

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/slotkv/slotkv/internal/raft/core"
	"github.com/slotkv/slotkv/internal/raft/raftlog"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const (
	// maxQueuedMessages closes the connection to a peer that has stopped reading.
	maxQueuedMessages = 4 * core.MaxInflightMessages
	// Beyond maxInlineBytes, copying into the sockets of all followers in parallel is faster.
	maxInlineBytes = 256 << 10
	// maxWriteBytes bounds the entries that are loaded and encoded for one write.
	maxWriteBytes = 1 << 20
)

// connection implements core.Stream.
type connection struct {
	replica *Replica
	stream  *transport.MessageStream
	// peerAddress is empty on an accepted connection.
	peerAddress string
	// hasRead is set by every read from the socket, and cleared by the tick.
	hasRead       atomic.Bool
	receivedBytes atomic.Int64
	// isReading is false while the reader processes what it has read.
	isReading atomic.Bool
	// counters are those at the last TakeSegmentCounts. Replica.mutex guards them.
	counters transport.SocketCounters
	// requestUptime is the leader's uptime in the last append or heartbeat that has been read, or 0.
	requestUptime atomic.Uint64

	mutex sync.Mutex
	queue []*raftpb.Message
	pacer writePacer
	// isWriting makes one goroutine the owner of the socket's write side and the fields below.
	isWriting bool

	batch   []*raftpb.Message
	encoder messageEncoder
	// catchUpFlow paces the appends of a catch-up, of which the last ended at catchUpAt.
	catchUpFlow *transfer.Flow
	catchUpAt   time.Time
}

// Read implements io.Reader.
func (c *connection) Read(buffer []byte) (int, error) {
	c.isReading.Store(true)
	count, err := c.stream.Read(buffer)
	c.isReading.Store(false)
	if count > 0 {
		c.hasRead.Store(true)
		c.receivedBytes.Add(int64(count))
	}
	return count, err
}

// TakeActivity asks the socket too, because the reader may wait for a processor behind the goroutines of clients.
func (c *connection) TakeActivity() bool {
	return c.hasRead.Swap(false) || !c.isReading.Load() || c.stream.HasUnreadBytes()
}

// Close returns at once, although closing the stream waits for a read in progress.
func (c *connection) Close() { go c.stream.Close() }

// Send leaves the write to the end of the step.
func (c *connection) Send(message *raftpb.Message) {
	if c.attachTime(message); c.enqueue(message) {
		c.replica.unflushed = append(c.replica.unflushed, c)
	}
}

// enqueue reports whether the caller has to flush.
func (c *connection) enqueue(message *raftpb.Message) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == maxQueuedMessages {
		go c.stream.Close()
	}
	if len(c.queue) > maxQueuedMessages {
		return false
	}
	if count := len(c.queue); count > 0 && core.IsSuperseded(c.queue[count-1], message) {
		c.queue[count-1] = message
		return false
	}
	c.queue = append(c.queue, message)
	return c.needsFlush(message)
}

// takeBatch moves the queue to batch. If it is empty, the caller stops being the writer.
func (c *connection) takeBatch(isWriter bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWriting && !isWriter {
		return false
	}
	clear(c.batch)
	c.batch, c.queue = c.queue, c.batch[:0]
	c.isWriting = len(c.batch) > 0
	return c.isWriting
}

// flush writes the queue on the calling goroutine as far as that needs no waiting, which saves a
// goroutine switch per message. A new goroutine takes over the rest.
func (c *connection) flush() {
	for round := 0; c.takeBatch(round > 0); round++ {
		if round == 2 || !c.canWriteInline() {
			go c.writeUntilEmpty(c.batch)
			return
		}
		for _, message := range c.batch {
			c.encoder.appendMessage(message, message.GetEntries())
		}
		if !c.stream.Send(c.encoder.finishVector()) {
			go c.writeUntilEmpty(nil)
			return
		}
		c.encoder.reset()
	}
}

func (c *connection) canWriteInline() bool {
	byteCount := 0
	for _, message := range c.batch {
		if raftlog.NeedsLoad(message.GetEntries()) {
			return false
		}
		byteCount += core.CountDataBytes(message.GetEntries())
	}
	return byteCount <= maxInlineBytes
}

// writeUntilEmpty finishes the last send, and then writes messages and the queue. After an error
// it stays the writer, so nothing follows a partial frame.
func (c *connection) writeUntilEmpty(messages []*raftpb.Message) {
	err := c.finishSend()
	for err == nil {
		if err = c.writeMessages(messages); err == nil && !c.takeBatch(true) {
			return
		}
		messages = c.batch
	}
	c.stream.Close() // The reader reports the loss of the connection.
}

func (c *connection) writeMessages(messages []*raftpb.Message) error {
	byteCount := 0
	for len(messages) > 0 {
		message := messages[0]
		messages = messages[1:]
		entries, err := c.replica.log.Load(message.GetEntries())
		if err != nil {
			if !errors.Is(err, raft.ErrCompacted) {
				c.replica.stopFatally(err)
			}
			return err
		}
		if c.isCatchUp(message) {
			if messages, err = c.sendCatchUp(message, entries, messages); err != nil {
				return err
			}
			continue
		}
		c.encoder.appendMessage(message, entries)
		if byteCount += core.CountDataBytes(entries); byteCount >= maxWriteBytes || len(messages) == 0 {
			c.stream.Send(c.encoder.finishVector())
			byteCount = 0
			if err := c.finishSend(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *connection) finishSend() error {
	defer c.encoder.reset()
	return c.stream.Flush()
}
