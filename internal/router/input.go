package router

import (
	"errors"
	"io"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
)

// At any of these limits, a connection's further input waits in its socket.
const (
	maxQueuedCount      = 1024
	maxQueuedInputBytes = 2 << 20
	maxUnsentReplyBytes = 4 << 20
)

const (
	sliceHeaderBytes = 24
	// handledArgumentBytes estimates the copies of an argument's header, and its entry in a map or a list of keys.
	handledArgumentBytes = 96
)

// hasQueueCapacity admits one request whatever the memory, so that every client makes progress.
func (c *connection) hasQueueCapacity() bool {
	w := c.work
	return w.queue.Len() == 0 || w.queue.Len() < maxQueuedCount && w.inputMemory.GetBytes() < maxQueuedInputBytes && !c.isReplyMemoryFull()
}

func (c *connection) isReplyMemoryFull() bool {
	return c.work.unsentBytes.Load() >= maxUnsentReplyBytes || c.router.memory.IsNearLimit(0)
}

func (c *connection) acceptsCommand() bool {
	w := c.work
	return !c.isAborted && !c.isDraining && !c.isHandingOver &&
		w.task == nil && c.hasQueueCapacity() && (w.deferredArgs == nil || w.queue.Len() == 0)
}

func (c *connection) hasBufferedCommand() bool { return !c.input.IsEmpty() && !c.isInputIncomplete }

// hasRunnableInput reports whether processInput has work that no event will announce.
func (c *connection) hasRunnableInput() bool { return c.acceptsCommand() && c.hasWaitingInput() }

func (c *connection) hasWaitingInput() bool {
	return c.work.deferredArgs != nil || c.hasBufferedCommand() || c.socket.Stream.HasUnreadInput()
}

// processInput reads at most once, and dispatches the commands that the queue has room for.
func (c *connection) processInput() {
	w := c.work
	if args := w.deferredArgs; args != nil && c.acceptsCommand() {
		w.deferredArgs = nil
		w.inputMemory.Grow(-measureArguments(args))
		c.dispatchCommand(args)
		w.argumentMemory.Release()
	}
	if c.acceptsCommand() && !c.hasBufferedCommand() && c.socket.Stream.HasUnreadInput() {
		c.receiveInput()
	}
	for c.hasBufferedCommand() && c.acceptsCommand() {
		unparsed := c.input.GetUnparsed()
		args, consumed, err := c.parser.Parse(w.args[:0], unparsed)
		w.args = args
		c.input.Consume(consumed)
		c.barriers.ObserveCommandEnd(c.input.ConsumedBytes)
		switch {
		case err == nil && len(args) > 0:
			c.router.counters.commands.Add(1)
			c.dispatchCommand(args)
		case errors.Is(err, resp.ErrIncomplete):
			c.isInputIncomplete = true
		case err != nil:
			name, _ := resp.PeekArguments(make([][]byte, 0, 1), unparsed)
			c.observeRejection(name)
			c.rejectCommand(err)
			_, isRecoverable := errors.AsType[*resp.LimitError](err)
			c.isDraining = !isRecoverable && !errors.Is(err, membudget.ErrExhausted)
		}
		w.argumentMemory.Release()
	}
	if c.input.Memory.GetBytes() > 0 {
		w.args = nil // They would keep a large input buffer alive.
	}
	c.input.ReleaseIfEmpty()
}

// ReserveArguments implements resp.ArgumentReserver.
func (c *connection) ReserveArguments(count int) error {
	return c.reserveForDispatch(count * sliceHeaderBytes)
}

// reserveForDispatch charges byteCount until the current command has been dispatched.
func (c *connection) reserveForDispatch(byteCount int) error {
	return c.reserveMemory(&c.work.argumentMemory, byteCount)
}

// reserveMemory neither charges nor refuses up to maxUnrefusedBytes. A refusal precedes the choice of a slot.
func (c *connection) reserveMemory(reservation *membudget.Reservation, byteCount int) error {
	if byteCount <= maxUnrefusedBytes || reservation.TryGrow(byteCount) {
		return nil
	}
	c.barriers.Raise(everySlot, outcome.Memory, c.work.now)
	return membudget.ErrExhausted
}

// estimateHandlerBytes returns what the router allocates for a command that it does more with than to pass it on.
func estimateHandlerBytes(cmd *command.Command, args [][]byte) int {
	if cmd.Has(command.PubSub) {
		return len(args) * requestOverheadBytes // Each channel may have a reply of its own.
	}
	return len(args) * handledArgumentBytes
}

func (c *connection) receiveInput() {
	space := c.input.GetFreeSpace(c.parser.GetAnnouncedBytes())
	if space == nil {
		c.rejectCommand(membudget.ErrExhausted)
		c.isDraining = true
		return
	}
	count, err := c.socket.ReadObserved(space, &c.barriers)
	if count > 0 {
		c.input.Extend(count)
		c.isInputIncomplete, c.inputArrivedAt = false, c.router.loop.EstimateArrival(&c.socket, c.work.now)
		if c.pipeline.start.IsZero() {
			c.pipeline.start = c.inputArrivedAt
			c.router.recordInputDelay(c.work.now.Sub(c.inputArrivedAt))
		}
	} else if !errors.Is(err, clientconn.ErrWouldBlock) {
		c.handleReadError(err)
		c.isDraining = true
	}
}

// readAheadForClient keeps a client that is still writing a slow pipeline from timing out, and from sending all of it again.
func (c *connection) readAheadForClient() {
	if !c.hasQueueCapacity() && c.work.now.Sub(c.pipeline.start) >= c.timeouts.requestTimeout && c.timeouts.declared.Duration == 0 &&
		c.detectLibrary().Has(compat.ResendsAfterWriteTimeout) {
		c.socket.Stream.ReadAhead()
	}
}

// checkDisconnect finds an end of file behind unread input. Only a task can wait long enough to justify reading ahead.
func (c *connection) checkDisconnect() error {
	if c.work.task != nil {
		return c.socket.Stream.CheckDisconnect()
	}
	if clientconn.HasPeerClosed(c.socket.Descriptor) {
		return io.EOF
	}
	return nil
}

// measureArrivedInput returns at least the offset in the connection's input up to which it has arrived.
func (c *connection) measureArrivedInput() int64 {
	c.socket.CollectReadiness()
	return c.input.ConsumedBytes + int64(len(c.input.GetUnparsed())+c.socket.EstimateArrivedBytes())
}

// measureArguments estimates the memory of a parsed or encoded command, in the way that a node measures a transaction.
func measureArguments(args [][]byte) (byteCount int) {
	for _, argument := range args {
		byteCount += sliceHeaderBytes + len(argument)
	}
	return byteCount
}

func cloneArguments(args [][]byte) [][]byte {
	cloned := make([][]byte, len(args))
	for index, argument := range args {
		cloned[index] = append([]byte{}, argument...)
	}
	return cloned
}
