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

// listenerEvent is the start or the end of a listener.
type listenerEvent struct{ started, stopped *listener }

// Notify implements shard.Watcher.
func (l *listener) Notify([]byte) { l.call.Kill() }

// runListener sets x.listener unless the request has ended already.
func (x *execution) runListener() {
	c, request := x.call, &x.call.request
	if len(request.Watches) != 1 || slot.HashKey(request.Watches[0].Key) != request.Slot {
		x.setError(outcome.NewFailure("ERR a request of this mode needs exactly one key, in its slot"))
		return
	}
	key := request.Watches[0].Key
	l := &listener{call: c, memory: membudget.Reservation{Budget: c.stream.service.config.WatchMemory}}
	// A cache can do without a key, so it leaves half of the budget to subscriptions and blocked commands.
	if l.memory.Budget.IsUnderPressure() || !l.memory.TryGrow(listenerOverheadBytes+cap(c.frame)+2*len(key)) {
		x.setError(errListenerMemory)
		return
	}
	x.listener = l
	x.executeInternalOperation(Operation{Slot: request.Slot, HasSlot: true, Key: append([]byte{}, key...), Run: func(context *command.Context) error {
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
	st.mutex.Lock()
	defer st.mutex.Unlock()
	c.listener, st.listenerEvents = l, append(st.listenerEvents, listenerEvent{started: l})
	if c.isCancelled.Load() {
		c.signalLocked()
	}
	return true
}

func (l *listener) stopListening() {
	l.stopSessionWatch()
	l.release()
	l.call.finish(&wire.Reply{})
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

// handleListenerEvents confirms the listeners that have started, and ends those that have been cancelled.
func (st *stream) handleListenerEvents() {
	st.mutex.Lock()
	events := st.listenerEvents
	st.listenerEvents = nil
	st.mutex.Unlock()
	for _, event := range events {
		if event.started != nil {
			reply := wire.Reply{CallID: event.started.call.request.CallID, Status: wire.StatusListening}
			st.unlockOutput(reply.AppendFrame(st.lockOutput(0)))
		} else {
			event.stopped.stopListening()
		}
	}
}
