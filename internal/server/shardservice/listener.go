package shardservice

import (
	"context"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// listenerOverheadBytes estimates a listener with its call and its registration.
const listenerOverheadBytes = 1 << 10

var errListenerMemory = outcome.NewRefusal(outcome.Memory).WithDetailf("the memory for watched keys and subscriptions is exhausted")

// listener is a call of wire.ModeTrack. Once it has started, the stream's goroutine ends it.
type listener struct {
	call             *call
	registration     *shard.Registration
	memory           membudget.Reservation
	stopSessionWatch func() bool
}

// Notify implements shard.Watcher.
func (l *listener) Notify([]byte) { l.call.Kill() }

// GetExemption implements Origin.
func (c *call) GetExemption() func(shard.Watcher) bool {
	if c.request.NoLoopID == 0 || c.request.Mode == wire.ModeTrack {
		return nil
	}
	return func(watcher shard.Watcher) bool {
		l, isListener := watcher.(*listener)
		return isListener && l.call.request.NoLoopID == c.request.NoLoopID && l.call.stream.routerID == c.stream.routerID
	}
}

// runListener sets x.listener unless the request has ended already.
func (x *execution) runListener() {
	c, request := x.call, &x.call.request
	if len(request.Watches) != 1 || slot.HashKey(request.Watches[0].Key) != request.Slot {
		x.setError(outcome.NewFailure("ERR a request of this mode needs exactly one key, in its slot"))
		return
	}
	key := append([]byte{}, request.Watches[0].Key...)
	l := &listener{call: c, memory: membudget.Reservation{Budget: c.stream.service.config.WatchMemory}}
	// A cache can do without a key, so it leaves half of the budget to subscriptions and blocked commands.
	if l.memory.Budget.IsUnderPressure() || !l.memory.TryGrow(listenerOverheadBytes+cap(c.frame)+2*len(key)) {
		x.setError(errListenerMemory)
		return
	}
	x.listener = l
	x.executeInternalOperation(Operation{Slot: request.Slot, HasSlot: true, Key: key, Run: func(context *command.Context) error {
		l.cancelRegistration()
		if !hasConflict(context, request.Watches) {
			l.registration = c.shard.Watch(context, key, shard.WatchModifications, l)
		}
		return nil
	}})
}

// tryStart follows the outcome of the listener's operation, and otherwise releases the listener.
func (l *listener) tryStart(status wire.Status) (isStarted bool) {
	if status != wire.StatusOK || l.registration == nil {
		l.release()
		return false
	}
	c, st := l.call, l.call.stream
	c.setBudgetBytes(0)
	l.stopSessionWatch = context.AfterFunc(c.session, c.Kill)
	output := (&wire.Reply{CallID: c.request.CallID, Status: wire.StatusListening}).AppendFrame(st.lockOutput(0))
	c.listener = l
	if c.isCancelled.Load() {
		c.signalLocked()
	}
	st.unlockOutput(output)
	return true
}

func (l *listener) cancelRegistration() {
	if l.registration != nil {
		l.registration.Cancel()
		l.registration = nil
	}
}

func (l *listener) release() {
	l.cancelRegistration()
	l.memory.Release()
}

// stopListeners answers the cancelled listeners, about one chunk of them at a time. It reports whether any are left.
func (st *stream) stopListeners() (hasMore bool) {
	st.mutex.Lock()
	count := min(len(st.cancelledListeners), wire.MaxChunkBytes/frameOverheadBytes)
	listeners := st.cancelledListeners[:count]
	if st.cancelledListeners = st.cancelledListeners[count:]; len(st.cancelledListeners) == 0 {
		st.cancelledListeners = nil
	}
	hasMore = st.cancelledListeners != nil
	st.mutex.Unlock()
	for _, l := range listeners {
		l.stopSessionWatch()
		l.release()
		l.call.finish(&wire.Reply{})
	}
	return hasMore
}
