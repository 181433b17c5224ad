package shardservice

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/server/pubsub"
	"github.com/slotkv/slotkv/internal/shard"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// listenerOverheadBytes estimates a listener with its call and its registration.
	listenerOverheadBytes = 1 << 10
	// maxQueuedMessageBytes gives a single busy channel the 32 MiB of a direct subscriber.
	maxQueuedMessageBytes = 64 << 20
	// settleTimeout bounds the wait of an ending subscription for the messages that are being committed.
	settleTimeout = time.Second
)

var errMessageDropped = outcome.NewFailure("ERR the router receives the channel's messages too slowly")
var errListenerMemory = outcome.NewRefusal(outcome.Memory).WithDetailf("the memory for watched keys and subscriptions is exhausted")

// listener is a call of wire.ModeTrack or wire.ModeSubscribe. Once it has started, the stream's goroutine ends it, in the order of
// the stream's messages.
type listener struct {
	call             *call
	registration     *shard.Registration
	memory           membudget.Reservation
	stopSessionWatch func() bool
	hasMissedMessage atomic.Bool
	topic            wire.Topic
	position         wire.Position
}

// pushEvent accompanies a message, or is the start or end of a listener. The zero value marks a broadcast.
type pushEvent struct {
	started, stopped *listener
	// callID and principal are as in wire.Message.
	callID    uint64
	principal uint32
}

// Notify implements shard.Watcher.
func (l *listener) Notify([]byte) { l.call.killAfterMessages() }

// killAfterMessages lets a subscription receive the messages that were published before its slot or leadership was lost.
func (c *call) killAfterMessages() {
	if c.request.Mode == wire.ModeSubscribe && c.stream.service.config.Broker.DeferUntilSettled(c.request.Slot, c.Kill) {
		time.AfterFunc(settleTimeout, c.Kill)
	} else {
		c.Kill()
	}
}

// EnqueueMessage implements Origin. The message does not depend on the call's reply, which a fence may replace.
func (c *call) EnqueueMessage(message *pubsub.Message) {
	c.stream.pushes.admitMessage(message, pushEvent{principal: c.request.Principal})
	c.stream.conn.Wake()
}

// EnqueueMessage implements pubsub.Subscriber. A broadcast reaches all subscribers of a stream before the next one starts.
func (l *listener) EnqueueMessage(message *pubsub.Message) {
	if message.Relay != nil {
		return
	}
	if !l.call.stream.pushes.admitMessage(message, pushEvent{}) {
		l.hasMissedMessage.Store(true)
		l.call.Kill()
	}
	l.call.stream.conn.Wake()
}

// runListener sets x.listener unless the request has ended already.
func (x *execution) runListener() {
	c, request := x.call, &x.call.request
	topic := wire.Topic{Kind: request.TopicKind}
	if len(request.Watches) == 1 {
		topic.Name = string(request.Watches[0].Key)
	}
	key, isTracking := topic.GetKey(), request.Mode == wire.ModeTrack
	if len(request.Watches) != 1 || slot.HashKey(key) != request.Slot || isTracking && topic.Kind != wire.ShardChannel {
		x.setError(outcome.NewFailure("ERR a request of this mode needs exactly one key, in its slot"))
		return
	}
	l := &listener{call: c, topic: topic, memory: membudget.Reservation{Budget: c.stream.service.config.WatchMemory}}
	// A cache can do without a key, so it leaves half of the budget to subscriptions and blocked commands.
	if isTracking && l.memory.Budget.IsUnderPressure() || !l.memory.TryGrow(listenerOverheadBytes+cap(c.frame)+2*len(topic.Name)) {
		x.setError(errListenerMemory)
		return
	}
	x.listener = l
	x.executeInternalOperation(Operation{Slot: request.Slot, HasSlot: true, Key: key, Run: func(context *command.Context) error {
		l.cancelRegistration()
		if !isTracking {
			l.registration = c.shard.Watch(context, key, shard.WatchOwnership, l)
			l.position = c.stream.service.config.Broker.GetPosition(c.shard, request.Slot)
		} else if !hasConflict(context, request.Watches) {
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
	queueStart := func(missed []*pubsub.Message, lastSequence uint64) {
		for _, message := range missed {
			if !st.pushes.admitMessage(message, pushEvent{callID: c.request.CallID}) {
				l.hasMissedMessage.Store(true)
				c.Kill()
				break
			}
		}
		l.position.Sequence = lastSequence
		st.pushes.queue.Add(pubsub.Push[pushEvent]{Event: pushEvent{started: l}})
	}
	if c.request.Mode == wire.ModeSubscribe {
		st.service.config.Broker.ResumeSubscription(l.topic, l, c.request.ReplayAfter, queueStart)
	} else {
		queueStart(nil, 0)
	}
	st.mutex.Lock()
	defer st.mutex.Unlock()
	c.listener = l
	if c.isCancelled.Load() {
		c.signalLocked()
	}
	return true
}

func (l *listener) stopListening() {
	c := l.call
	if c.request.Mode == wire.ModeSubscribe {
		c.stream.service.config.Broker.RemoveSubscriber(l.topic, l)
	}
	l.stopSessionWatch()
	l.release()
	if l.hasMissedMessage.Load() {
		c.finishWithError(errMessageDropped)
	} else {
		c.finish(&wire.Reply{})
	}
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

// streamPushes holds the messages of a stream, and among them the listeners that must stop.
type streamPushes struct {
	queue pubsub.PushQueue[pushEvent]

	mutex          sync.Mutex
	lastMessageID  uint64
	isLastAdmitted bool
	// These count the messages that are not sent completely.
	totalBytes   int
	channelBytes map[string]int

	// The stream's goroutine has taken these from the queue, and has sent sentBytes of the first.
	taken     []pubsub.Push[pushEvent]
	sentBytes int
}

// measureMessage omits the payload of a replayed message, which all its subscribers share with the history.
func measureMessage(message *pubsub.Message, event pushEvent) int {
	if event.callID != 0 {
		return len(message.Channel) + frameOverheadBytes
	}
	return len(message.Channel) + len(message.Payload) + frameOverheadBytes
}

// admitMessage queues a message at its first call, and reports whether it has. A channel may have as much as remains for all others.
func (p *streamPushes) admitMessage(message *pubsub.Message, event pushEvent) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastMessageID == message.ID {
		return p.isLastAdmitted
	}
	p.lastMessageID, p.isLastAdmitted = message.ID, p.channelBytes[message.Channel] <= maxQueuedMessageBytes-p.totalBytes
	if p.isLastAdmitted {
		p.totalBytes += measureMessage(message, event)
		p.channelBytes[message.Channel] += measureMessage(message, event)
		p.queue.Add(pubsub.Push[pushEvent]{Message: message, Event: event})
	}
	return p.isLastAdmitted
}

func (p *streamPushes) releaseMessage(message *pubsub.Message, event pushEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.totalBytes -= measureMessage(message, event)
	p.channelBytes[message.Channel] -= measureMessage(message, event)
	if p.channelBytes[message.Channel] == 0 {
		delete(p.channelBytes, message.Channel)
	}
	message.Release()
}

// appendPushes moves about one chunk of pushes to the output, so that replies pass a large message. It reports whether any are left.
func (st *stream) appendPushes() (hasMore bool) {
	p := &st.pushes
	for byteCount := 0; byteCount < wire.MaxChunkBytes; byteCount += frameOverheadBytes {
		if len(p.taken) == 0 {
			p.taken = p.queue.TakeAll()
		}
		if len(p.taken) == 0 {
			return false
		}
		switch message, event := p.taken[0].Message, p.taken[0].Event; {
		case message != nil:
			rest := message.Payload[p.sentBytes:]
			part := wire.Message{
				Channel: []byte(message.Channel), Chunk: rest[:min(len(rest), wire.MaxChunkBytes)], Kind: message.Kind, Pattern: message.Pattern,
				Position: message.Position, CallID: event.callID, NeedsForwarding: message.Forwarder != nil, Principal: event.principal,
			}
			part.IsLast = len(part.Chunk) == len(rest)
			st.unlockOutput(part.AppendFrame(st.lockOutput(len(part.Chunk))))
			if !part.IsLast {
				p.sentBytes += len(part.Chunk)
				return true
			}
			byteCount += len(part.Channel) + len(part.Chunk)
			p.releaseMessage(message, event)
		case event.started != nil:
			reply := wire.Reply{CallID: event.started.call.request.CallID, Status: wire.StatusListening, Position: event.started.position}
			st.unlockOutput(reply.AppendFrame(st.lockOutput(0)))
		default:
			event.stopped.stopListening()
		}
		p.taken[0] = pubsub.Push[pushEvent]{}
		p.taken, p.sentBytes = p.taken[1:], 0
	}
	return true
}
