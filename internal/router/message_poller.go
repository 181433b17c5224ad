package router

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/shardclient"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

const (
	// messageRetryDelay follows a refusal. After a cutover or a failover there is none.
	messageRetryDelay = 100 * time.Millisecond
	// maxPushesPerPoll ends the delivery of a batch, whose rest the next poll returns again. Connections wait for the poller's mutex,
	// and new subscriptions for the next poll.
	maxPushesPerPoll = 16 << 10
	// maxIsolationDuration of failed polls disconnects the subscribers of a router that is cut off, so that they try another router.
	maxIsolationDuration = keyspace.MessageRetentionMillis * time.Millisecond
)

var errMessagesLost = outcome.NewFailure("ERR the message log has dropped messages that the router had not read")

var errIsolated = outcome.NewFailure("ERR the router reaches no node")

var errCutOff = outcome.NewFailure("ERR the router does not reach the shard of the channel, although its nodes are up")

var errMessageTooLarge = outcome.NewFailure("ERR the message of a script exceeds the size limit of the cluster-wide channels")

type pollerKey struct {
	slot      slot.ID
	principal *shardclient.Principal
}

// pollerTable holds a messagePoller for each slot and user with a subscription. Its mutex is taken before that of a poller.
type pollerTable struct {
	mutex      sync.Mutex
	byKey      map[pollerKey]*messagePoller
	lastNumber uint64
	// predecessor is the router whose subscriptions this one has adopted.
	predecessor wire.RouterID
}

// messagePoller reads the message log of one slot in order, for all subscriptions of one user. It never waits for a client.
type messagePoller struct {
	router *Router
	key    pollerKey
	number uint64

	mutex sync.Mutex
	// topics and patterns, which is a subset, have no empty element.
	topics, patterns map[wire.Topic]map[*subscription]struct{}
	// cursor is the position up to which all active subscriptions have their messages, or 0 before the first result.
	cursor uint64
	// logEnd is that of the last result.
	logEnd uint64
	// seenEnds holds the end of the last result, and those of the subscriptions resumed since. Its elements never change.
	seenEnds []wire.LogEnd
	// The leader has acknowledged baseVersion of the topics, or nothing if that is 0. changed holds the version of each later change.
	baseVersion, version uint64
	changed              map[wire.Topic]uint64
	// registeredVersion is the highest baseVersion so far, and registered closes when it grows. A later one has waited since unregisteredSince.
	registeredVersion uint64
	registered        chan struct{}
	unregisteredSince time.Time
	// handoverCounts has no zero element.
	handoverCounts map[wire.Topic]handoverCounts
	// joining are the subscriptions that no request has included yet.
	joining []*subscription
	// interruptPoll is set during a request without changes, which may wait for a message.
	interruptPoll context.CancelFunc
}

// startSubscriptions makes the subscriptions of one slot join the same request, so they have one order from the start.
func (r *Router) startSubscriptions(principal *shardclient.Principal, added []*subscription) {
	table := &r.messagePollers
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.byKey == nil {
		table.byKey = map[pollerKey]*messagePoller{}
	}
	for _, s := range added {
		key := pollerKey{s.topic.GetSlot(), principal}
		if table.byKey[key] == nil {
			table.lastNumber++
			table.byKey[key] = &messagePoller{
				router: r, key: key, number: table.lastNumber, changed: map[wire.Topic]uint64{},
				registered: make(chan struct{}), handoverCounts: map[wire.Topic]handoverCounts{},
				topics: map[wire.Topic]map[*subscription]struct{}{}, patterns: map[wire.Topic]map[*subscription]struct{}{},
			}
			go table.byKey[key].runPolls(r.callLifetime)
		}
		table.byKey[key].addSubscription(s)
	}
}

func (p *messagePoller) addSubscription(s *subscription) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.topics[s.topic] == nil {
		if p.topics[s.topic] = map[*subscription]struct{}{}; s.topic.Kind == wire.ChannelPattern {
			p.patterns[s.topic] = p.topics[s.topic]
		}
	}
	s.poller, p.topics[s.topic][s], p.joining = p, struct{}{}, append(p.joining, s)
	p.recordChange(s.topic)
	if s.version = p.version; s.isAdopted {
		counts := p.handoverCounts[s.topic]
		counts.adoptedCount++
		p.handoverCounts[s.topic] = counts
	}
}

func (p *messagePoller) removeSubscription(s *subscription) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeLocked(s)
}

func (p *messagePoller) removeLocked(s *subscription) {
	if s.state == subscriptionEnded {
		return
	}
	s.position, s.seenEnds, s.state = p.getPositionLocked(s), p.getSeenEndsLocked(s), subscriptionEnded
	if delete(p.topics[s.topic], s); len(p.topics[s.topic]) == 0 {
		delete(p.topics, s.topic)
		delete(p.patterns, s.topic)
	}
	p.recordChange(s.topic)
}

func (p *messagePoller) recordChange(topic wire.Topic) {
	if p.version == p.registeredVersion {
		p.unregisteredSince = time.Now()
	}
	p.version++
	p.changed[topic] = p.version
	if p.interruptPoll != nil {
		p.interruptPoll()
	}
}

// getPosition returns the position up to which the messages of s are in its queue, and the ends of the log on which it is based.
func (p *messagePoller) getPosition(s *subscription) (position uint64, seenEnds []wire.LogEnd) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getPositionLocked(s), p.getSeenEndsLocked(s)
}

func (p *messagePoller) getSeenEndsLocked(s *subscription) []wire.LogEnd {
	if s.state == subscriptionActive {
		return p.seenEnds
	}
	return s.seenEnds
}

func (p *messagePoller) getPositionLocked(s *subscription) uint64 {
	if s.state == subscriptionActive {
		return max(s.position, p.cursor)
	}
	return s.position
}

// requestPoll returns a version of the topics that only a later poll registers.
func (p *messagePoller) requestPoll(topic wire.Topic) (version uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordChange(topic)
	return p.version
}

func (p *messagePoller) getProgress() (cursor, logEnd, registeredVersion uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cursor, p.logEnd, p.registeredVersion
}

// waitForEarlierMessages returns once each poller, which has the given topic, has queued all messages that were committed before the call.
// It fails if a leader does not answer within timeout.
func waitForEarlierMessages(ctx context.Context, topics map[*messagePoller]wire.Topic, timeout time.Duration) (isComplete bool) {
	for logEnds := (map[*messagePoller]uint64{}); len(topics) > 0; {
		versions := pollerVersions{}
		for p, topic := range topics {
			versions[p] = p.requestPoll(topic)
		}
		waitForRegistration(ctx, versions, timeout)
		for p, version := range versions {
			cursor, logEnd, registeredVersion := p.getProgress()
			if registeredVersion < version {
				return false
			}
			if logEnds[p] = cmp.Or(logEnds[p], logEnd); cursor >= min(logEnds[p], logEnd) {
				delete(topics, p)
			}
		}
	}
	return true
}

func (p *messagePoller) runPolls(lifetime context.Context) {
	var failingSince, cutOffSince time.Time
	for lifetime.Err() == nil {
		ctx, cancel := context.WithCancel(lifetime)
		poll, joining := p.preparePoll(cancel)
		if poll == nil {
			cancel()
			return
		}
		request := shardclient.Request{Mode: wire.ModePoll, Slot: p.key.slot, Principal: p.key.principal, Payload: poll.AppendPayload(nil)}
		batch, isDenied, err := p.router.exchangeMessages(ctx, request)
		switch {
		case err == nil || isDenied:
			failingSince = time.Time{}
		case failingSince.IsZero():
			failingSince = time.Now()
		case time.Since(failingSince) >= maxIsolationDuration:
			err, failingSince = cmp.Or(p.checkIsolation(lifetime), err), time.Now()
		}
		switch {
		case err == nil || isDenied || !p.router.shards.IsCutOff(p.key.slot):
			cutOffSince = time.Time{}
		case cutOffSince.IsZero():
			cutOffSince = time.Now()
		case time.Since(cutOffSince) >= maxIsolationDuration:
			err, cutOffSince = errCutOff, time.Time{}
		}
		p.finishPoll(poll, joining, batch, isDenied, err)
		if err != nil {
			_ = clock.Sleep(ctx, messageRetryDelay) // A change of the topics ends the delay.
		}
		cancel()
	}
}

// checkIsolation fails unless any node answers. An outage of the slot alone loses no message, so its subscribers stay.
func (p *messagePoller) checkIsolation(ctx context.Context) error {
	if result, err := p.router.shards.Execute(ctx, shardclient.Request{Mode: wire.ModePing, Principal: p.key.principal}); err != nil && !result.IsDenied {
		return errIsolated
	}
	return nil
}

// exchangeMessages returns no batch and no error for a poll that has ended while it waited.
func (r *Router) exchangeMessages(ctx context.Context, request shardclient.Request) (_ *wire.MessageBatch, isDenied bool, _ error) {
	result, err := r.shards.Execute(ctx, request)
	if err != nil || result.Count == 0 {
		return nil, result.IsDenied, err
	}
	if result.Stream != nil {
		defer result.Stream.Close()
		rest, err := io.ReadAll(result.Stream)
		if err != nil {
			return nil, false, outcome.NewRefusal(outcome.Timeout)
		}
		result.Payload = append(result.Payload, rest...)
	}
	batch := new(wire.MessageBatch)
	if batch.Decode(result.Payload) != nil {
		return nil, false, errUnexpectedReply
	}
	return batch, false, nil
}

// preparePoll returns nil once the leader knows that no subscription is left.
func (p *messagePoller) preparePoll(interruptPoll context.CancelFunc) (poll *wire.Poll, joining []*subscription) {
	table := &p.router.messagePollers
	table.mutex.Lock()
	defer table.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.topics) == 0 && len(p.changed) == 0 && len(p.handoverCounts) == 0 {
		delete(table.byKey, p.key)
		p.recordRegistration(p.version)
		return nil, nil
	}
	joining, p.joining = p.activateResumed(p.joining), nil
	if p.baseVersion == 0 {
		for _, topic := range p.listTopics() {
			p.changed[topic] = p.version
		}
	}
	poll = &wire.Poll{Cursor: p.cursor, FilterNumber: p.number, BaseVersion: p.baseVersion, Version: p.version}
	if p.baseVersion == 0 {
		poll.IsRenewal, poll.Predecessor, poll.SeenEnds = p.registeredVersion != 0, table.predecessor, p.seenEnds
	}
	for topic := range p.changed {
		poll.Topics = append(poll.Topics, p.countSubscribers(topic))
	}
	if len(poll.Topics) == 0 {
		p.interruptPoll = interruptPoll
	}
	return poll, joining
}

// activateResumed moves the cursor back to the subscriptions that another router has passed on, and returns the others.
func (p *messagePoller) activateResumed(joining []*subscription) (created []*subscription) {
	cursor := p.cursor
	var resumed []*subscription
	for _, s := range joining {
		if s.state == subscriptionJoining && s.position == 0 {
			created = append(created, s)
		} else if s.state == subscriptionJoining {
			if resumed = append(resumed, s); cursor == 0 || s.position < cursor {
				cursor = s.position
			}
		}
	}
	if cursor != p.cursor {
		for _, subscriptions := range p.topics {
			for s := range subscriptions {
				s.position = p.getPositionLocked(s)
			}
		}
	}
	for _, s := range resumed {
		// The leader's index lacks the earlier messages of the topic, so it must start again.
		s.state, p.cursor, p.baseVersion = subscriptionActive, cursor, 0
		for _, end := range s.seenEnds {
			if !slices.Contains(p.seenEnds, end) {
				p.seenEnds = append(p.seenEnds, end)
			}
		}
	}
	return created
}

func (p *messagePoller) finishPoll(poll *wire.Poll, joining []*subscription, batch *wire.MessageBatch, isDenied bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interruptPoll = nil
	switch {
	case err != nil && (isDenied || outcome.Classify(err).Kind == outcome.Failed):
		for topic := range p.topics {
			p.endSubscriptions(topic, outcome.Classify(err), func(s *subscription) bool { s.isDenied = isDenied; return true })
		}
		clear(p.changed)
		clear(p.handoverCounts)
	case err != nil:
		for _, s := range joining {
			p.endSubscription(s, outcome.Classify(err))
		}
	case batch == nil:
		p.joining = append(joining, p.joining...)
	default:
		p.applyBatch(poll, joining, batch)
	}
}

func (p *messagePoller) applyBatch(poll *wire.Poll, joining []*subscription, batch *wire.MessageBatch) {
	for topic, version := range p.changed {
		if version <= poll.Version {
			delete(p.changed, topic)
		}
	}
	for _, refused := range batch.Refused {
		delete(p.handoverCounts, refused.Topic)
		p.endSubscriptions(refused.Topic, refused.Err, func(*subscription) bool { return true })
	}
	if batch.IsFilterUnknown {
		p.baseVersion, p.joining = 0, append(joining, p.joining...)
		return
	}
	if batch.HasDiverged {
		for topic := range p.topics {
			p.endSubscriptions(topic, errMessagesLost, func(s *subscription) bool { return s.state == subscriptionActive })
		}
	}
	for _, topic := range batch.Lost {
		p.endSubscriptions(topic, errMessagesLost, func(s *subscription) bool {
			position := p.getPositionLocked(s)
			return s.state == subscriptionActive && (position < batch.LogStart || position > batch.LogEnd)
		})
	}
	pushCount := 0
	for index := range batch.Messages {
		if pushCount >= maxPushesPerPoll {
			batch.Cursor = batch.Messages[index-1].Position
			break
		}
		pushCount += p.deliverMessage(&batch.Messages[index])
	}
	p.baseVersion, p.cursor, p.logEnd = poll.Version, batch.Cursor, batch.LogEnd
	p.seenEnds = []wire.LogEnd{{Position: batch.LogEnd, AppendedMillis: batch.LogEndMillis}}
	p.recordRegistration(poll.Version)
	for _, s := range slices.DeleteFunc(joining, func(s *subscription) bool { return s.state == subscriptionEnded }) {
		s.state, s.position = subscriptionActive, batch.LogEnd
		s.started <- outcome.Error{}
	}
}

func (p *messagePoller) deliverMessage(message *wire.LogMessage) (pushCount int) {
	channel := string(message.Channel)
	// A queued slice of the poll's reply would retain all its other messages, without a charge.
	var payload []byte
	var charge *messageCharge
	deliverToAll := func(subscriptions map[*subscription]struct{}) {
		pushCount += len(subscriptions)
		for s := range subscriptions {
			switch {
			case s.state != subscriptionActive || message.Position <= s.position:
			case message.IsLost:
				p.endSubscription(s, errMessageTooLarge)
			default:
				if charge == nil {
					payload, charge = bytes.Clone(message.Payload), newMessageCharge(s.pushes.memory.Budget, len(channel)+len(message.Payload))
				}
				s.pushes.addPush(push{receiver: s, channel: channel, payload: payload, charge: charge, position: message.Position})
			}
		}
	}
	deliverToAll(p.topics[wire.Topic{Kind: message.Kind, Name: channel}])
	if message.Kind == wire.ClusterChannel {
		for pattern, subscriptions := range p.patterns {
			if command.MatchGlob([]byte(pattern.Name), message.Channel) {
				deliverToAll(subscriptions)
			}
		}
	}
	charge.dropReference()
	return pushCount
}

func (p *messagePoller) endSubscriptions(topic wire.Topic, cause outcome.Error, isAffected func(*subscription) bool) {
	for s := range p.topics[topic] {
		if isAffected(s) {
			p.endSubscription(s, cause)
		}
	}
}

// endSubscription fails the command that waits for s, or else has its client disconnected after the messages in its queue.
func (p *messagePoller) endSubscription(s *subscription, cause outcome.Error) {
	switch {
	case s.state == subscriptionEnded:
	case s.position == 0:
		s.started <- cause
	default:
		p.router.counters.endedSubscriptions.Add(1)
		s.pushes.addPush(push{ended: s})
	}
	p.removeLocked(s)
}
