package router

import (
	"cmp"
	"net"
	"net/netip"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/resp"
	"github.com/slotkv/slotkv/internal/server/auth"
	"github.com/slotkv/slotkv/internal/server/compat"
	"github.com/slotkv/slotkv/internal/server/session"
	"github.com/slotkv/slotkv/internal/server/transaction"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// sessionState is a connection without a request in progress. A later release decodes it by the names of its fields.
type sessionState struct {
	ID                                int64
	LocalAddress, RemoteAddress       netip.AddrPort
	Name, LibraryName, LibraryVersion string
	Handshake                         compat.Handshake
	Protocol                          int
	Maintenance                       maintenanceState
	// Role and DeclaredLibrary are those of Principal.
	Principal             *shardclient.Principal
	Role, DeclaredLibrary string

	// Input has been read from the socket, and has not been executed. Blocked belongs to its first command.
	Input         []byte
	Blocked       *blockedState
	StallDuration time.Duration

	Watches       *watchState
	Transaction   *transactionState
	Tracking      *cacheState
	Subscriptions []subscriptionState
}

type subscriptionState struct {
	Topic wire.Topic
	// Position and SeenEnds are as in subscription.
	Position uint64
	SeenEnds []wire.LogEnd
}

// blockedState lets a blocking command continue.
type blockedState struct {
	// StartedAt gives the command's rank among blocked clients.
	StartedAt time.Time
	// Elapsed replaces timeoutStart during a handover, which has no monotonic clock.
	Elapsed      time.Duration
	timeoutStart time.Time
	// HasBlocked is set once the shards have answered that the command blocks.
	HasBlocked bool
	// Payloads has that of a single attempt, in which the shard has replaced "$". Releases split a pop over several slots differently.
	Payloads [][]byte
}

type watchState struct {
	Binding                            transaction.SlotBinding
	Tokens                             map[string][]byte
	IsFailed, IsRejected, NeedsRenewal bool
	ByteCount                          int
}

type transactionState struct {
	State                 transaction.State
	Payload               []byte
	ByteCount             int
	IsWrite, NeedsLeader  bool
	UsesChannels          bool
	HasRefusal            bool
	ReadKeys, WrittenKeys []string
	RunsNestedCommands    bool
	// ScriptCopies are the bodies in Payload that have come from the cache.
	ScriptCopies      []scriptCopyState
	HasUncachedScript bool
}

type cacheState struct {
	Mode          session.TrackingMode
	OverrideCount int
	HasKeys       bool
}

func (c *connection) exportSession() *sessionState {
	s := &sessionState{
		ID: c.identity.ID, LocalAddress: c.socket.LocalAddr().(*net.TCPAddr).AddrPort(), RemoteAddress: c.socket.RemoteAddr().(*net.TCPAddr).AddrPort(),
		Name: c.identity.Name.Load(), LibraryName: c.identity.LibraryName.Load(), LibraryVersion: c.identity.LibraryVersion.Load(),
		Handshake: c.handshake, Protocol: c.protocol, Principal: c.principal, Role: c.role.String(), Maintenance: c.maintenance,
		Blocked: c.suspendedBlock, StallDuration: c.timer.stallDuration,
	}
	s.Subscriptions = c.exportSubscriptions()
	if b := s.Blocked; b != nil {
		b.Elapsed = time.Since(b.timeoutStart)
	}
	if library, isDeclared := c.router.declaredLibraries.Load(c.identity.User.Load()); isDeclared {
		s.DeclaredLibrary = library.(string)
	}
	if args := c.work.deferredArgs; args != nil {
		s.Input = wire.AppendCommand(nil, args...)
	}
	s.Input = c.socket.AppendBacklog(append(s.Input, c.input.GetUnparsed()...))
	if w := c.watches; w != nil {
		s.Watches = &watchState{w.SlotBinding, w.tokens, w.isFailed, w.isRejected, w.needsRenewal, w.memory.GetBytes()}
	}
	if t := c.transaction; t != nil {
		s.Transaction = &transactionState{
			State: t.State, Payload: t.payload, ByteCount: t.memory.GetBytes(),
			IsWrite: t.isWrite, NeedsLeader: t.needsLeader, UsesChannels: t.usesChannels, HasRefusal: t.hasRefusal,
			ReadKeys: t.keys.read, WrittenKeys: t.keys.written, RunsNestedCommands: t.keys.runsNestedCommands,
			ScriptCopies: c.router.scripts.exportCopies(t.scripts), HasUncachedScript: t.hasUncachedScript,
		}
	}
	if t := c.tracking; t != nil {
		s.Tracking = &cacheState{t.mode, t.overrideCount, len(t.keys) > 0}
	}
	return s
}

// restoreSession invalidates the client's cache, because no router tracks its keys during the handover.
func (c *connection) restoreSession(s *sessionState) {
	r := c.router
	c.acquireWorkspace().now = time.Now()
	c.identity.Name.Store(s.Name)
	c.identity.LibraryName.Store(s.LibraryName)
	c.identity.LibraryVersion.Store(s.LibraryVersion)
	c.switchProtocol(s.Protocol)
	c.resetAuthentication()
	role, err := auth.ParseRole(s.Role)
	if s.Principal != nil && err == nil {
		r.declaredLibraries.LoadOrStore(s.Principal.Username, s.DeclaredLibrary)
		c.holdPrincipal(*s.Principal, role)
	}
	c.maintenance = s.Maintenance
	c.handshake, c.suspendedBlock, c.timer.stallDuration = s.Handshake, s.Blocked, s.StallDuration
	if b := s.Blocked; b != nil {
		b.timeoutStart = c.work.now.Add(-cmp.Or(b.Elapsed, time.Since(b.StartedAt)))
	}
	c.input.SetUnparsed(s.Input)
	if w := s.Watches; w != nil {
		c.watches = &watchSet{
			SlotBinding: w.Binding, tokens: w.Tokens, isFailed: w.IsFailed, isRejected: w.IsRejected, needsRenewal: w.NeedsRenewal,
			referenceCount: 1, memory: membudget.Reservation{Budget: &r.memory},
		}
		c.watches.memory.Grow(w.ByteCount)
	}
	if t := s.Transaction; t != nil {
		c.transaction = &queuedTransaction{
			State: t.State, payload: t.Payload,
			isWrite: t.IsWrite, needsLeader: t.NeedsLeader, usesChannels: t.UsesChannels, hasRefusal: t.HasRefusal,
			keys: accessedKeys{t.ReadKeys, t.WrittenKeys, t.RunsNestedCommands, t.IsWrite}, memory: membudget.Reservation{Budget: &r.memory},
			scripts: r.scripts.importCopies(t.ScriptCopies), hasUncachedScript: t.HasUncachedScript,
		}
		c.transaction.memory.Grow(t.ByteCount)
	}
	if t := s.Tracking; t != nil {
		c.startTracking(t.Mode)
		c.tracking.overrideCount = t.OverrideCount
		if t.HasKeys && c.protocol == resp.Protocol3 {
			_ = c.queueReply(session.Push{"invalidate", nil}) // It cannot fail.
		}
	}
	c.restoreSubscriptions(s.Subscriptions, true)
}

// suspendBlock has a blocking command that has had no effect dispatched again, by this router or its successor.
func (c *connection) suspendBlock(args [][]byte, attempts []shardclient.Request, start blockedState) {
	c.suspendedBlock = &blockedState{StartedAt: start.StartedAt, timeoutStart: start.timeoutStart, HasBlocked: start.HasBlocked}
	if len(attempts) == 1 {
		c.suspendedBlock.Payloads = [][]byte{attempts[0].Payload}
	}
	c.deferCommand(args)
}

// resumeBlock undoes suspendBlock, and returns the state of the command.
func (c *connection) resumeBlock(attempts []shardclient.Request) blockedState {
	suspended := c.suspendedBlock
	c.suspendedBlock = nil
	if suspended == nil {
		return blockedState{StartedAt: c.work.now, timeoutStart: c.work.now}
	}
	if len(attempts) == 1 && len(suspended.Payloads) == 1 {
		suspended.HasBlocked = suspended.HasBlocked || len(suspended.Payloads[0]) > len(attempts[0].Payload)
		attempts[0].Payload = suspended.Payloads[0]
	}
	return *suspended
}
