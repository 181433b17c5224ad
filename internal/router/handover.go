package router

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/vmihailenco/msgpack/v5"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// NoDescriptor accompanies a handover message without a connection.
	NoDescriptor = -1
	// handoverCheckInterval separates the checks of the connections that could not be handed over yet. It grows to idleDuration.
	handoverCheckInterval = 10 * time.Millisecond
	// A client that has sent nothing for idleDuration has ended its pipeline.
	idleDuration = 2 * time.Second
	// tlsIdleDuration without a command makes a replaced router close a TLS connection that has no state to lose.
	tlsIdleDuration = time.Minute
)

// SendFunc passes a message and a duplicate of descriptor to Router.Adopt of a successor.
type SendFunc func(message []byte, descriptor int) error

type handoverMessage struct {
	RouterID         wire.RouterID
	LastConnectionID int64
	// Timestamp orders the successor's writes after the replies of this router.
	Timestamp hlc.Timestamp
	// Scripts are those that clients have sent since the previous message.
	Scripts []scriptState
	Session *sessionState
}

type scriptState struct {
	Body    []byte
	IsValid bool
	// Age is the time since a client last sent Body.
	Age time.Duration
}

// successor receives the connections of a router.
type successor struct {
	mutex sync.Mutex
	send  SendFunc
}

// HandOver passes each connection to a successor as soon as it has no request in progress. Every call of Serve must have returned.
// It returns once no connection is left, ctx has ended or send has failed. The caller then has the successor call EndAdoption,
// and calls Close. confirm returns after the successor's ConfirmAdoption, or when its context has ended.
// A TLS connection stays, because crypto/tls cannot export its state.
func (r *Router) HandOver(ctx context.Context, send SendFunc, confirm func(context.Context)) {
	next := &successor{send: send}
	if !r.sendToSuccessor(next, nil, NoDescriptor) {
		return
	}
	r.successor.Store(next)
	for interval := handoverCheckInterval; (r.isAdopting.Load() || r.countConnections() > 0) && r.successor.Load() != nil; {
		interval = min(interval*5/4, idleDuration)
		for _, c := range r.listConnections() {
			c.socket.Wake()
		}
		if clock.Sleep(ctx, interval) != nil {
			return
		}
	}
	confirmContext, cancel := context.WithTimeout(ctx, 2*r.config.RequestTimeout)
	defer cancel()
	confirm(confirmContext)
	r.resetHandoverCounts(func(counts *handoverCounts) { counts.departedCount = 0 })
	waitForRegistration(ctx, r.getPollerVersions(), r.config.RequestTimeout)
}

// ConfirmAdoption follows the last Adopt, and returns once the leaders count the adopted subscriptions.
func (r *Router) ConfirmAdoption(ctx context.Context) {
	r.restoring.Wait()
	waitForRegistration(ctx, r.getPollerVersions(), r.config.RequestTimeout)
}

// EndAdoption follows the return of the predecessor's HandOver, or its death.
func (r *Router) EndAdoption() {
	r.restoring.Wait()
	r.resetHandoverCounts(func(counts *handoverCounts) { counts.adoptedCount = 0 })
	r.isAdopting.Store(false)
}

func (r *Router) sendToSuccessor(next *successor, state *sessionState, descriptor int) (isSent bool) {
	next.mutex.Lock()
	defer next.mutex.Unlock()
	r.mutex.Lock()
	lastID := r.lastConnectionID
	r.mutex.Unlock()
	encoded, err := msgpack.Marshal(handoverMessage{
		RouterID: r.shards.GetRouterID(), LastConnectionID: lastID, Scripts: r.scripts.exportNewScripts(), Session: state,
		Timestamp: r.shards.GetClock().GetLatest(),
	})
	if err == nil {
		err = next.send(encoded, descriptor)
	}
	if err != nil && (r.successor.Swap(nil) != nil || state == nil) {
		r.config.Logger.Error("the handover to the new process has failed", "error", err)
	}
	return err == nil
}

// Adopt takes a message of a predecessor's HandOver, and owns descriptor unless it fails. Serve must follow the first message.
func (r *Router) Adopt(encoded []byte, descriptor int) error {
	var message handoverMessage
	err := msgpack.Unmarshal(encoded, &message)
	if err != nil {
		return fmt.Errorf("decode a handover message: %w", err)
	}
	state := message.Session
	if (state == nil) != (descriptor == NoDescriptor) {
		return errors.New("a handover message has only one of a session and its descriptor; check the limit on open files")
	}
	r.shards.GetClock().ObserveRemote(message.Timestamp)
	for _, exported := range message.Scripts {
		r.scripts.importScript(exported)
	}
	r.messagePollers.mutex.Lock()
	r.messagePollers.predecessor = message.RouterID
	r.messagePollers.mutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastConnectionID = max(r.lastConnectionID, message.LastConnectionID)
	if state == nil || r.lifetime.Err() != nil {
		return r.lifetime.Err()
	}
	c := newConnection(r)
	c.socket.OpenDescriptor(descriptor, net.TCPAddrFromAddrPort(state.LocalAddress), net.TCPAddrFromAddrPort(state.RemoteAddress), &r.memory)
	c.identity.ID, r.connections[state.ID] = state.ID, c
	r.running.Add(1)
	r.restoring.Add(1)
	go func() {
		c.restoreSession(state)
		r.restoring.Done()
		c.abortOnError(c.router.loop.Add(&c.socket))
		c.serveEvents()
	}()
	return nil
}

// prepareHandover stops the parsing of a connection that the successor can continue. The order after a refusal, an unknown
// outcome or a late message is known only to this router, which serves the connection until that has ended.
func (c *connection) prepareHandover() {
	r := c.router
	if r.successor.Load() == nil {
		c.isHandingOver = false
		return
	}
	w := c.work
	if c.idleSince.IsZero() || w.queue.Len() > 0 || w.task != nil || c.hasWaitingInput() || !c.input.IsEmpty() {
		c.idleSince = w.now
	}
	if r.config.TLS != nil {
		c.isDraining = c.isDraining || w.now.Sub(c.idleSince) >= tlsIdleDuration && c.isBetweenRequests() && len(c.subscriptions) == 0
		return
	}
	isOrdered := c.barriers.IsEmpty() || w.now.Sub(c.idleSince) >= idleDuration
	c.isHandingOver = isOrdered && !r.shards.HasAbandonedWrite(uint64(c.identity.ID)) && !c.parser.IsDiscarding() &&
		(c.isHandingOver || !c.hasUnregisteredSubscription())
}

// isReadyForHandover ends a round, in which a request may have been refused.
func (c *connection) isReadyForHandover() bool {
	w := c.work
	if !c.isHandingOver || w.queue.Len() > 0 || w.task != nil || c.socket.HasUnsent() || c.hasDeliverablePush() {
		return false
	}
	c.prepareHandover()
	return c.isHandingOver
}

func (c *connection) handOverConnection() {
	next := c.router.successor.Load()
	if next == nil || !c.router.sendToSuccessor(next, c.exportSession(), c.socket.Descriptor) {
		c.serveEvents()
		return
	}
	for _, s := range c.subscriptions {
		if s.poller != nil {
			s.poller.recordDeparture(s)
		}
	}
	c.releaseState()
	c.socket.Detach(c.router.loop.Poller)
	c.router.removeConnection(c)
}
