package transfer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// The last link of a Service's chain fails after linkTimeout without progress. Each earlier one waits
// linkTimeoutStep longer, so that the link next to a silent process fails first.
const (
	linkTimeout     = 2 * time.Second
	linkTimeoutStep = 500 * time.Millisecond
)

// request precedes a file.
type request[Header any] struct {
	Header Header `json:"header"`
	// Successors are the further recipients of the chain.
	Successors []string `json:"successors,omitempty"`
	// MinRate is this file's share of FlowOptions.GetMinRate.
	MinRate float64 `json:"min_rate,omitzero"`
}

// reply has no Error once the recipient and all its successors hold the file durably.
type reply struct {
	// IsProgress marks a report that precedes the reply.
	IsProgress bool   `json:"is_progress,omitempty"`
	Error      string `json:"error,omitempty"`
	// Unreachable is the Address of a LinkError.
	Unreachable string `json:"unreachable,omitempty"`
	// Limit names what the recipient spent most time on, unless it mostly waited for the file.
	Limit string `json:"limit,omitempty"`
}

// LinkError means that a recipient did not answer its predecessor in the chain.
type LinkError struct {
	Address string
	message string
}

func (e *LinkError) Error() string { return e.message }

func encodeReply(err error) (encoded reply) {
	if err != nil {
		encoded.Error = err.Error()
	}
	if failure, isLinkError := errors.AsType[*LinkError](err); isLinkError {
		encoded.Unreachable = failure.Address
	}
	return encoded
}

func (r reply) decodeError() error {
	if r.Unreachable != "" {
		return &LinkError{r.Unreachable, r.Error}
	} else if r.Error != "" {
		return errors.New(r.Error)
	}
	return nil
}

// Sender sends files to the Services of one name. It is safe for concurrent use.
type Sender[Header any] struct {
	pool    connectionPool
	timeout time.Duration
}

// NewSender returns a Sender whose link to a last recipient fails after timeout without progress.
func NewSender[Header any](endpoint *transport.Endpoint, name string, timeout time.Duration) *Sender[Header] {
	return &Sender[Header]{connectionPool{endpoint: endpoint, streamName: "transfer/v1/" + name, idle: map[string][]*dialedConnection{}}, timeout}
}

// Close closes the idle connections.
func (s *Sender[Header]) Close() { s.pool.close() }

// Send streams what write writes along chain at the rate of flow, and returns once every recipient holds it durably.
// Each forwards it to the next, so no machine sends it twice. If write writes nothing, Send contacts
// no one and returns the zero Digest. Concurrent calls use separate connections.
func (s *Sender[Header]) Send(ctx context.Context, flow *Flow, chain []string, header Header, write func(io.Writer) error) (Digest, error) {
	return s.SendAlong(ctx, flow, [][]string{chain}, header, write)
}

// SendAlong is Send for several disjoint chains, which each get a copy. flow counts the bytes once.
func (s *Sender[Header]) SendAlong(ctx context.Context, flow *Flow, chains [][]string, header Header, write func(io.Writer) error) (Digest, error) {
	output := &blockWriter{ctx: ctx, flow: flow, hasher: xxh3.New(), source: "reading the data on " + s.pool.endpoint.GetAddress(), idleSince: time.Now()}
	minRate := flow.getMinRate() / float64(flow.fileCount.Add(1))
	defer flow.fileCount.Add(-1)
	for _, chain := range chains {
		next := s.newLink(ctx, flow, chain, request[Header]{Header: header, MinRate: minRate})
		defer next.close()
		output.links, output.recipients = append(output.links, next), append(output.recipients, chain[0])
	}
	buffered := bufio.NewWriterSize(output, blockBytes)
	err := write(buffered)
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil || output.byteCount == 0 {
		return Digest{}, err
	}
	digest := Digest{output.byteCount, output.hasher.Sum64()}
	for _, next := range output.links {
		next.endFile(digest)
	}
	for _, next := range output.links {
		if err := next.awaitReply(); err != nil {
			return Digest{}, err
		}
	}
	return digest, nil
}

// blockWriter passes a file to its links, one block at a time and at the rate of flow.
type blockWriter struct {
	ctx        context.Context
	flow       *Flow
	links      []*link
	recipients []string
	hasher     *xxh3.Hasher
	byteCount  int64
	// source is the limit to which the time since idleSince counts.
	source    string
	idleSince time.Time
}

func (w *blockWriter) Write(data []byte) (int, error) {
	w.flow.limits.addTime(w.source, time.Since(w.idleSince))
	w.flow.regulator.recordSending()
	w.byteCount += int64(len(data))
	_, _ = w.hasher.Write(data) // A hash never fails.
	for block := range slices.Chunk(data, blockBytes) {
		if err := w.flow.WaitToSend(w.ctx, len(block), w.recipients...); err != nil {
			return 0, err
		}
		for _, next := range w.links {
			if next.sendData(block); next.err != nil {
				return 0, next.err
			}
		}
	}
	w.idleSince = time.Now()
	return len(data), nil
}

// link sends one file to the next recipient of a chain. It connects at its first use. The first
// error makes all later calls no-ops.
type link struct {
	ctx     context.Context
	pool    *connectionPool
	flow    *Flow
	address string
	request any
	timeout time.Duration
	// onProgress receives the reports of the recipient.
	onProgress func()

	connection  *dialedConnection
	stopClosing func() bool
	err         error
}

func (s *Sender[Header]) newLink(ctx context.Context, flow *Flow, chain []string, opening request[Header]) *link {
	opening.Successors = chain[1:]
	return &link{
		ctx: ctx, pool: &s.pool, flow: flow, address: chain[0], request: opening,
		timeout: s.timeout + time.Duration(len(chain)-1)*linkTimeoutStep, onProgress: func() {},
	}
}

// run runs operation on the connection, unless the link has failed.
func (l *link) run(operation func() error) {
	if l.err != nil {
		return
	}
	startedAt := time.Now()
	err := l.connect()
	if err == nil {
		err = operation()
		l.flow.limits.addTime(cmp.Or(l.connection.progress.getLimit(), describeLink(l.address)), time.Since(startedAt))
	}
	if _, isRefusal := errors.AsType[*transport.Error](err); isRefusal {
		l.err = err
	} else if err != nil {
		l.err = &LinkError{l.address, fmt.Sprintf("send a file from %s to %s: %v", l.pool.endpoint.GetAddress(), l.address, err)}
	}
}

func (l *link) connect() (err error) {
	if l.connection != nil {
		return nil
	}
	if l.connection, err = l.pool.acquire(l.ctx, l.address); err != nil {
		return err
	}
	l.connection.onProgress.Store(new(l.onProgress))
	l.stopClosing = context.AfterFunc(l.ctx, l.connection.stream.Close)
	return l.connection.writeMessage(l.request, l.timeout)
}

func (l *link) sendData(data []byte) {
	if len(data) > 0 {
		l.run(func() error { return l.connection.writeFrame(data, l.timeout) })
	}
}

func (l *link) endFile(digest Digest) {
	l.run(func() error { return l.connection.writeFrame(nil, l.timeout) })
	l.run(func() error { return l.connection.writeMessage(digest, l.timeout) })
}

func (l *link) awaitReply() error {
	var received reply
	l.run(func() error {
		return l.connection.runWithTimeout(l.timeout, func() error {
			var isOpen bool
			if received, isOpen = <-l.connection.replies; !isOpen {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
	})
	if l.err != nil {
		return l.err
	}
	if l.stopClosing() {
		l.pool.release(l.address, l.connection)
	}
	l.connection = nil
	return received.decodeError()
}

// close ends a file that is incomplete, which makes the recipients discard it.
func (l *link) close() {
	if l.connection != nil {
		l.stopClosing()
		l.connection.stream.Close()
	}
}
