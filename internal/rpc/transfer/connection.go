package transfer

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// A connection carries one file after another. A file is a frame with its request, frames of data,
// an empty frame and a frame with its Digest. The recipient answers with frames that report progress, and
// then its reply. A frame is a big-endian 32-bit length and a body.
const (
	frameHeaderBytes = 4
	maxMessageBytes  = 64 << 10

	progressInterval = 200 * time.Millisecond

	maxIdleConnectionsPerPeer = 16
	// The dialer closes an idle connection well before its recipient would.
	idleTimeout    = 30 * time.Second
	receiveTimeout = 2 * idleTimeout
)

// connection reads and writes frames. One goroutine may read while another writes.
type connection struct {
	stream                  *transport.MessageStream
	readHeader, writeHeader [frameHeaderBytes]byte
	// unreadBytes is the rest of the current frame of data.
	unreadBytes int
	// progress is shared by the dialed connections to one peer, and nil on an accepted one.
	progress *peerProgress
}

// peerProgress holds when a peer last reported progress. On a saturated link one connection can stall for
// seconds while the others advance, and that is no failure.
type peerProgress struct {
	reportedAt atomic.Pointer[time.Time]
	// limit is the Limit of the last reply.
	limit atomic.Value
}

func (p *peerProgress) getLimit() string {
	limit, _ := p.limit.Load().(string)
	return limit
}

func (p *peerProgress) measureSilence() time.Duration {
	if p == nil || p.reportedAt.Load() == nil {
		return math.MaxInt64
	}
	return time.Since(*p.reportedAt.Load())
}

// runWithTimeout closes the connection if operation takes timeout without a report of progress.
func (c *connection) runWithTimeout(timeout time.Duration, operation func() error) error {
	// isDecided is set by the end of operation or by its timeout, whichever is first.
	var isDecided atomic.Bool
	var checkProgress func()
	checkProgress = func() {
		if silence := c.progress.measureSilence(); !isDecided.Load() && silence < timeout {
			time.AfterFunc(timeout-silence, checkProgress)
		} else if !isDecided.Swap(true) {
			c.stream.Close()
		}
	}
	defer time.AfterFunc(timeout, checkProgress).Stop()
	err := operation()
	if isDecided.Swap(true) {
		return fmt.Errorf("the peer was silent for %v", timeout)
	}
	return err
}

func (c *connection) writeFrame(body []byte, timeout time.Duration) error {
	binary.BigEndian.PutUint32(c.writeHeader[:], uint32(len(body)))
	if c.stream.Send([][]byte{c.writeHeader[:], body}) {
		return nil
	}
	return c.runWithTimeout(timeout, c.stream.Flush)
}

func (c *connection) writeMessage(message any, timeout time.Duration) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return c.writeFrame(body, timeout)
}

func (c *connection) readFrameLength() (int, error) {
	_, err := io.ReadFull(c.stream, c.readHeader[:])
	return int(binary.BigEndian.Uint32(c.readHeader[:])), err
}

func (c *connection) readMessage(message any) error {
	length, err := c.readFrameLength()
	if err != nil {
		return err
	} else if length > maxMessageBytes {
		return fmt.Errorf("a message of %d bytes exceeds the limit of %d", length, maxMessageBytes)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(c.stream, body); err != nil {
		return err
	}
	return json.Unmarshal(body, message)
}

// readBlock fills buffer from frames of data. It returns fewer bytes only at the end of the file.
func (c *connection) readBlock(buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		if c.unreadBytes == 0 {
			if c.unreadBytes, err = c.readFrameLength(); err != nil || c.unreadBytes == 0 {
				break
			}
		}
		var readBytes int
		readBytes, err = io.ReadFull(c.stream, buffer[count:min(len(buffer), count+c.unreadBytes)])
		count, c.unreadBytes = count+readBytes, c.unreadBytes-readBytes
	}
	return count, err
}

// acceptedConnection is the recipient's end of a connection. Its writes are safe for concurrent use.
type acceptedConnection struct {
	connection
	writeMutex sync.Mutex
	reports    rate.Sometimes
}

func (c *acceptedConnection) writeReply(message reply) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.writeMessage(message, linkTimeout)
}

// reportProgress keeps the sender from timing out. Socket buffers can hold a whole file, so its
// own writes do not show whether a slow chain advances.
func (c *acceptedConnection) reportProgress() {
	c.reports.Do(func() { _ = c.writeReply(reply{IsProgress: true}) }) // The next read reports a failure.
}

// dialedConnection is the sender's end of a connection.
type dialedConnection struct {
	connection
	// replies is closed once the connection has failed, so a restart of the peer is noticed while idle.
	replies   chan reply
	idleTimer *time.Timer
	// onProgress belongs to the link that uses the connection.
	onProgress atomic.Pointer[func()]
}

func (c *dialedConnection) receiveReplies() {
	defer close(c.replies)
	defer c.stream.Close()
	for {
		var received reply
		if c.readMessage(&received) != nil || len(c.replies) > 0 {
			return
		}
		if received.IsProgress {
			c.progress.reportedAt.Store(new(time.Now()))
			if onProgress := c.onProgress.Load(); onProgress != nil {
				(*onProgress)()
			}
		} else {
			c.progress.limit.Store(received.Limit)
			c.replies <- received
		}
	}
}

// connectionPool keeps connections open between files, which saves three round trips and TCP's
// slow start on every link of a chain.
type connectionPool struct {
	endpoint   *transport.Endpoint
	streamName string
	// progress maps an address to its *peerProgress.
	progress sync.Map

	mutex sync.Mutex
	idle  map[string][]*dialedConnection
}

func (p *connectionPool) acquire(ctx context.Context, address string) (*dialedConnection, error) {
	if c := p.takeIdle(address); c != nil {
		return c, nil
	}
	shared, _ := p.progress.LoadOrStore(address, &peerProgress{})
	progress := shared.(*peerProgress)
	stream, err := p.endpoint.DialMessageStream(ctx, address, p.streamName)
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && progress.measureSilence() < linkTimeout/2 {
		stream, err = p.endpoint.DialMessageStream(ctx, address, p.streamName)
	}
	if err != nil {
		return nil, err
	}
	c := &dialedConnection{connection: connection{stream: stream, progress: progress}, replies: make(chan reply, 1)}
	go c.receiveReplies()
	return c, nil
}

func (p *connectionPool) takeIdle(address string) *dialedConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count := len(p.idle[address]); count > 0; count-- {
		c := p.idle[address][count-1]
		p.idle[address] = p.idle[address][:count-1]
		select {
		case <-c.replies:
			c.stream.Close()
		default:
			if c.idleTimer.Stop() {
				return c
			}
		}
	}
	return nil
}

// release takes back a connection whose reply has arrived.
func (p *connectionPool) release(address string, c *dialedConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idle == nil || len(p.idle[address]) >= maxIdleConnectionsPerPeer {
		c.stream.Close()
		return
	}
	p.idle[address] = append(p.idle[address], c)
	c.idleTimer = time.AfterFunc(idleTimeout, func() {
		c.stream.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.idle[address], c); index >= 0 {
			p.idle[address] = slices.Delete(p.idle[address], index, index+1)
		}
	})
}

func (p *connectionPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connections := range p.idle {
		for _, c := range connections {
			c.idleTimer.Stop()
			c.stream.Close()
		}
	}
	p.idle = nil
}
