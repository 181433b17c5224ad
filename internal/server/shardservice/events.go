package shardservice

import (
	"bytes"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/membudget"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// eventPollTimeout ends a poll without a match, so that its cursor advances and its lease is renewed.
	eventPollTimeout   = 2 * time.Second
	maxEventEntryCount = 64
)

// eventPoll is a call of wire.ModeEvents, which has a goroutine of its own.
type eventPoll struct {
	call               *call
	channels           map[string]bool
	patterns, prefixes [][]byte
	// batch is the result, whose messages are already in encoded.
	batch   wire.MessageBatch
	encoded []byte
}

func (c *call) runEventPoll() {
	defer c.stream.conn.Wake()
	memory := membudget.Reservation{Budget: c.stream.service.config.WatchMemory}
	defer memory.Release()
	p, request := &eventPoll{call: c, channels: map[string]bool{}}, new(wire.Poll)
	err := request.Decode(c.request.Payload)
	if err == nil {
		err = p.addTopics(request.Topics)
	}
	if err == nil && !memory.TryGrow(2*goroutineBytes+cap(c.frame)+2*len(c.request.Payload)) {
		err = errListenerMemory
	}
	if err != nil {
		c.finishWithError(outcome.Classify(err))
		return
	}
	c.setBudgetBytes(0)
	leader := c.shard.GetLeader()
	if leader != nil && p.prefixes != nil {
		p.batch.LeaseID, err = leader.RenewEventLease()
	}
	if leader == nil || err != nil {
		c.finish(&wire.Reply{Status: wire.StatusNotLeader})
		return
	}
	if p.batch.Cursor, p.batch.HasGap = request.Cursor, p.batch.LeaseID != request.Version; p.batch.HasGap {
		p.batch.Cursor = uint64(c.shard.GetEventBuffer().GetAppliedTimestamp())
	} else {
		p.waitForEvents(request.IsDrained, leader.Context().Done())
	}
	c.finishWithPayload(&wire.Reply{ResultCount: 1}, p.batch.AppendPayload(p.encoded))
}

func (p *eventPoll) addTopics(topics []wire.TopicCount) error {
	for _, topic := range topics {
		name := []byte(topic.Name)
		err := topic.CheckName()
		switch {
		case err != nil:
		case topic.Kind == wire.KeyPrefix:
			p.prefixes, err = append(p.prefixes, name), p.call.authorizeTracking()
		case topic.Kind == wire.ChannelPattern:
			p.patterns, err = append(p.patterns, name), p.call.authorizeCommand([]byte("psubscribe"), name)
		default:
			p.channels[topic.Name], err = true, p.call.authorizeCommand([]byte("subscribe"), name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *call) authorizeTracking() error {
	args := bytes.Fields([]byte("client tracking on"))
	cmd, err := command.Lookup(args)
	if err != nil {
		return err
	}
	return c.user.Authorize(cmd, args)
}

func (p *eventPoll) waitForEvents(wasDrained bool, leaderEnded <-chan struct{}) {
	c, st := p.call, p.call.stream
	signaled, timedOut := c.getTransfer().signaled, time.After(eventPollTimeout)
	for isListening, isLastRead := false, false; !c.isCancelled.Load() && c.session.Err() == nil; {
		added := p.readPage()
		if len(p.encoded) > 0 || p.batch.HasGap || p.batch.IsDrained != wasDrained || isLastRead {
			return
		}
		if !isListening {
			isListening = true
			st.unlockOutput((&wire.Reply{CallID: c.request.CallID, Status: wire.StatusListening}).AppendFrame(st.lockOutput(0)))
			st.conn.Wake()
		}
		select {
		case <-added:
		case <-signaled:
		case <-timedOut:
			isLastRead = true
		case <-leaderEnded:
			isLastRead = true
		}
	}
}

// readPage returns a channel that is closed once the buffer has further events.
func (p *eventPoll) readPage() (added <-chan struct{}) {
	flags, ownsNoSlot := p.call.shard.GetNotificationFlags(), p.call.shard.GetOwnedSlots().IsEmpty()
	page := p.call.shard.GetEventBuffer().ReadPage(hlc.Timestamp(p.batch.Cursor), maxEventEntryCount)
	p.batch.Cursor, p.batch.HasGap = uint64(page.Through), page.HasGap && (p.prefixes != nil || flags.IsEnabled())
	p.batch.IsDrained = ownsNoSlot && len(page.Entries) == 0
	for _, entry := range page.Entries {
		for event := range keyspace.IterateEvents(entry.Events) {
			if event.Name == keyspace.EventOverflow {
				p.batch.HasGap = p.batch.HasGap || p.prefixes == nil && entry.Flags.IsEnabled()
			} else if !event.HasKey() {
				p.batch.HasGap = p.batch.HasGap || p.prefixes != nil
			} else if p.call.user.MayReadKey(event.Key) {
				p.addEvent(entry.Timestamp, &event, entry.Flags)
			}
		}
		if len(p.encoded) >= maxMessageBatchBytes {
			p.batch.Cursor = uint64(entry.Timestamp)
			break
		}
	}
	return page.Added
}

func (p *eventPoll) addEvent(timestamp hlc.Timestamp, event *keyspace.Event, flags catalog.NotificationFlags) {
	addMessage := func(channel, payload []byte) {
		p.encoded = (&wire.Message{Position: uint64(timestamp), Kind: wire.ClusterChannel, Channel: channel, Payload: payload}).AppendField(p.encoded)
	}
	addNotification := func(channel, payload []byte) {
		// Matching can take quadratic time.
		matches := func(pattern []byte) bool {
			return command.MatchGlob(pattern, channel[:min(len(channel), wire.MaxMatchedBytes)])
		}
		if p.channels[string(channel)] || slices.ContainsFunc(p.patterns, matches) {
			addMessage(channel, payload)
		}
	}
	if p.prefixes != nil {
		if slices.ContainsFunc(p.prefixes, func(prefix []byte) bool { return bytes.HasPrefix(event.Key, prefix) }) {
			addMessage(nil, event.Key)
		}
		return
	}
	if flags.Has('K') && flags.SelectsEvent(event.Name) {
		addNotification(append([]byte(wire.KeyspaceChannelPrefix), event.Key...), []byte(event.Name))
	}
	if flags.Has('E') && flags.SelectsEvent(event.Name) {
		addNotification([]byte(wire.KeyeventChannelPrefix+event.Name), event.Key)
	}
}
