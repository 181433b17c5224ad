package router

import (
	"runtime"
	"time"

	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/clientconn"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/refusal"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// maxInlineRounds bounds the work for one connection on a goroutine that serves others too.
const maxInlineRounds = 3

// connection serves one client. It has no goroutine: whichever has made itself the owner of the socket runs serveEvents.
// Other goroutines use only identity, and the socket's Wake and Kill.
type connection struct {
	router   *Router
	socket   clientconn.Conn
	identity session.Identity
	// work is nil while the connection is idle.
	work *workspace

	parser resp.Parser
	input  clientconn.InputBuffer
	// isInputIncomplete is set while the unparsed input holds no whole command.
	isInputIncomplete      bool
	barriers               refusal.Barriers
	barriersAdvancedOffset int64
	timer                  pipelineTimer
	clientDeadline         clientDeadline
	// overdueForwarding is the last one that has delayed its replies until their deadline, or nil.
	overdueForwarding *forwarding
	// lastOverdueForwarding also covers the later ones, whose replies have not waited.
	lastOverdueForwarding *forwarding
	// taskTimeout applies to each call of the current task.
	taskTimeout time.Duration
	// taskDeadline is zero unless all calls of the task share one timeout.
	taskDeadline time.Time
	// isTaskWrite is set if the current task may have effects.
	isTaskWrite bool

	protocol int
	role     auth.Role
	// isRoleKnown is false until a node has said whether clients need credentials.
	isRoleKnown bool
	// principal and releasePrincipal are nil unless the client has authenticated.
	principal        *shardclient.Principal
	releasePrincipal func()
	handshake        compat.Handshake
	maintenance      maintenanceState

	// These are nil outside MULTI, without WATCH and without CLIENT TRACKING.
	transaction *queuedTransaction
	watches     *watchSet
	tracking    *trackingState
	// pushes is nil until the first tracked key or subscription. isSubscribing holds them back until SSUBSCRIBE has its reply.
	pushes            *pushQueue
	subscriptions     map[wire.Topic]*subscription
	shardChannelCount int
	isSubscribing     bool

	// isHandingOver stops the parsing of input. suspendedBlock belongs to the next command, whose wait a handover has interrupted.
	isHandingOver  bool
	suspendedBlock *blockedState
	// idleSince is kept only during a handover.
	idleSince time.Time

	// isInputClosed is set once an end of file has arrived, even behind unread input. No write starts after that.
	isInputClosed bool
	// isDraining ends the connection after the replies to the commands parsed so far.
	isDraining bool
	// isAborted ends it without them, once its calls have been cancelled.
	isAborted bool
}

func newConnection(router *Router) *connection {
	c := &connection{router: router, protocol: resp.Protocol2}
	c.socket.Handler, c.input.Memory.Budget = c, &router.memory
	c.parser.Reserver = c
	c.identity.Initialize(&c.socket)
	return c
}

func (c *connection) getPoller() *clientconn.Poller {
	return c.router.pollers[int(c.identity.ID)%len(c.router.pollers)]
}

func (c *connection) startServing() {
	config := &c.router.config
	c.resetAuthentication()
	c.abortOnError(c.getPoller().Add(&c.socket))
	if config.TLS == nil {
		c.serveEvents()
		return
	}
	go func() {
		c.abortOnError(c.socket.PerformHandshake(config.TLS, c.router.handshakes, config.AuthTimeout))
		c.serveEvents()
	}()
}

// HandleReady implements clientconn.Handler.
func (c *connection) HandleReady() { c.serveEvents() }

// HandleWake implements clientconn.Handler.
func (c *connection) HandleWake() { c.serveEvents() }

// serveEvents does what is due, and then releases the connection or passes it to a new goroutine. It does not block, and
// the caller must not use the connection afterwards.
func (c *connection) serveEvents() {
	for range maxInlineRounds {
		c.runRound()
		w := c.work
		switch {
		case (c.isAborted || c.isDraining && w.queue.Len() == 0 && !c.socket.HasUnsent()) && len(w.batches)+w.heldCount == 0 && w.task == nil:
			go c.closeConnection()
			return
		case !c.isAborted && c.mustWaitForClient():
			go func() {
				c.sendBlocking()
				c.serveEvents()
			}()
			return
		case !c.isAborted && !c.isDraining && c.isReadyForHandover():
			go c.handOverConnection()
			return
		case c.mustWaitForCollection():
			go func() {
				runtime.GC()
				c.serveEvents()
			}()
			return
		case c.hasRunnableInput(), c.hasDeliverablePush():
			continue
		}
		c.input.Shrink()
		if w.queue.Len() == 0 && w.task == nil && w.deferredArgs == nil {
			c.releaseWorkspace()
		}
		if c.socket.TryRelease() {
			return
		}
	}
	go c.serveEvents()
}

func (c *connection) runRound() {
	c.socket.TakeEvent(clientconn.EventWoken)
	c.socket.CollectReadiness()
	c.acquireWorkspace().now = time.Now()
	if c.clientDeadline.start.IsZero() {
		c.clientDeadline.start = c.work.now
	}
	c.isDraining = c.isDraining || c.socket.IsKilled()
	c.collectResults()
	c.collectTask()
	c.advanceForwarding()
	c.restrictEarlyConnection()
	c.prepareHandover()
	c.stopPipelineTimer()
	c.processInput()
	c.startPipelineTimer()
	c.deliverPushes()
	c.advanceStop()
	c.sendReplies()
	c.isDraining = c.isDraining || c.router.isStopping.Load() && c.isBetweenRequests()
	// A client that has given up may have sent its requests again on another connection.
	if (c.work.queue.Len() > 0 || c.work.task != nil) && !c.isAborted && c.socket.Stream.HasUnreadInput() {
		c.handleReadError(c.checkDisconnect())
	}
	c.launchTask()
	if c.isAborted {
		c.advanceForwarding()
	} else {
		c.submitBatches()
	}
}

// isBetweenRequests reports whether a disconnect now would neither drop a WATCH nor make the client repeat an executed command.
func (c *connection) isBetweenRequests() bool {
	w := c.work
	return w.queue.Len() == 0 && (w.task == nil || w.task.isBlocking) && w.deferredArgs == nil &&
		c.transaction == nil && c.watches == nil &&
		c.input.IsEmpty() && !c.socket.Stream.HasUnreadInput()
}

// abortOnError drops the connection's requests if err is set.
func (c *connection) abortOnError(err error) {
	if err == nil || c.isAborted {
		return
	}
	c.isAborted, c.socket.ReadError = true, err
	if c.work == nil {
		return
	}
	for _, b := range c.work.batches {
		c.router.shards.Cancel(&b.call)
	}
	if c.work.task != nil {
		c.work.task.cancel()
	}
}

func (c *connection) releaseState() {
	c.work.queue.Clear(c.releaseRequest)
	c.resetSession()
	c.pushes.closeQueue()
	c.router.unauthenticated.Remove(&c.socket)
	c.dropPrincipal()
	c.releaseWorkspace()
	c.input.Release()
}

func (c *connection) closeConnection() {
	c.releaseState()
	timeout := clientconn.LingerTimeout
	if c.router.lifetime.Err() != nil && c.detectLibrary().Has(compat.DropsRepliesAfterFailedWrite) {
		timeout = replyDrainTimeout
	}
	c.socket.CloseAfterLinger(c.getPoller(), timeout)
	c.router.removeConnection(c)
}

func (c *connection) detectLibrary() compat.Profile {
	name := c.identity.LibraryName.Load()
	if declared, exists := c.router.declaredLibraries.Load(c.identity.User.Load()); exists && name == "" {
		name = declared.(string)
	}
	return compat.DetectProfile(name, c.handshake)
}
