package shardclient

import (
	"errors"

	"github.com/slotkv/slotkv/internal/base/bytepool"
	"github.com/slotkv/slotkv/internal/server/clientconn"
)

// maxSocketRounds bounds the reads and writes of one stream before other sockets have their turn.
const maxSocketRounds = 4

// streamDriver carries the bytes of a stream, with receiveInput and takeOutput. Its method does not block, and runs under the shard's mutex.
type streamDriver interface {
	// requestTurn follows new output, and the closing of the stream.
	requestTurn()
}

// streamSocket is the streamDriver on Config.Loop. Only the owner of socket uses the buffers.
type streamSocket struct {
	stream       *stream
	socket       clientconn.Conn
	input, spare []byte
}

// openStreamSocket takes the input that has followed the handshake. The result serves once the caller has called start.
func (c *Client) openStreamSocket(st *stream, dialed *clientconn.DialedConn, input []byte) (_ streamDriver, start func(), _ error) {
	d := &streamSocket{stream: st, input: append(bytepool.Get(idleBufferBytes), input...)}
	d.socket.Handler = d
	err := d.socket.OpenOutgoing(dialed)
	if err != nil {
		return nil, nil, err
	}
	d.socket.LimitUnsentBytes(maxUnsentSocketBytes)
	c.running.Add(1)
	return d, func() {
		if d.consumeInput(c.config.Loop.Add(&d.socket)) {
			d.HandleReady()
		}
	}, nil
}

func (d *streamSocket) requestTurn() { d.stream.shard.client.config.Loop.WakeAfterInput(&d.socket) }

// HandleWake implements clientconn.Handler.
func (d *streamSocket) HandleWake() { d.HandleReady() }

// HandleReady implements clientconn.Handler. A closed stream keeps the ownership of its socket, so it gets no further event.
func (d *streamSocket) HandleReady() {
	for range maxSocketRounds {
		d.socket.TakeEvent(clientconn.EventWoken)
		if d.socket.CollectReadiness(); d.socket.Stream.HasUnreadInput() && !d.readInput() || !d.writeOutput() {
			return
		}
		if !d.socket.Stream.HasUnreadInput() && d.socket.TryRelease() {
			return
		}
	}
	d.stream.shard.client.config.Loop.Requeue(&d.socket)
}

func (d *streamSocket) readInput() (isOpen bool) {
	byteCount, err := d.socket.Stream.Read(d.input[len(d.input):cap(d.input)])
	if errors.Is(err, clientconn.ErrWouldBlock) {
		err = nil
	}
	d.input = d.input[:len(d.input)+byteCount]
	return byteCount == 0 && err == nil || d.consumeInput(err)
}

func (d *streamSocket) consumeInput(readErr error) (isOpen bool) {
	if d.input, isOpen = d.stream.receiveInput(d.input, readErr); !isOpen {
		d.closeSocket()
	}
	return isOpen
}

// writeOutput writes all frames that have accumulated since its previous write with one system call.
func (d *streamSocket) writeOutput() (isOpen bool) {
	err := d.socket.TrySendUnsent()
	if err != nil && !d.socket.Stream.HasUnreadInput() {
		return d.consumeInput(err) // It follows the replies that have already arrived.
	}
	output, isOpen := d.stream.takeOutput(&d.spare, !d.socket.HasUnsent())
	if !isOpen {
		d.closeSocket()
	} else if len(output) > 0 {
		if _, err = d.socket.Stream.Write(output); err != nil {
			return d.consumeInput(err)
		}
	}
	return isOpen
}

func (d *streamSocket) closeSocket() {
	c := d.stream.shard.client
	d.socket.Detach(c.config.Loop.Poller)
	c.running.Done()
}
