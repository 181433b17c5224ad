package router

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// In a handover, the old router goes on counting each subscription that has departed, and the new one reports how many it has
// adopted. A leader subtracts those while it has the old router's filter, so no order of their polls changes its counts.

// unsubscribeTimeout bounds the wait for a leader to drop subscriptions. It is short, because a later leader never counts them.
const unsubscribeTimeout = 200 * time.Millisecond

// handoverCounts are the numbers of a topic's subscriptions that have been handed over. They include those that have ended since.
type handoverCounts struct{ departedCount, adoptedCount int }

// pollerVersions holds a version of the topics of each poller.
type pollerVersions map[*messagePoller]uint64

// listTopics requires the mutex. It may list a topic twice.
func (p *messagePoller) listTopics() []wire.Topic {
	return slices.AppendSeq(slices.Collect(maps.Keys(p.topics)), maps.Keys(p.handoverCounts))
}

func (p *messagePoller) countSubscribers(topic wire.Topic) wire.TopicCount {
	counts := p.handoverCounts[topic]
	return wire.TopicCount{Topic: topic, SubscriberCount: len(p.topics[topic]) + counts.departedCount, AdoptedCount: counts.adoptedCount}
}

// recordDeparture ends s, which the successor continues, and keeps the count of its topic.
func (p *messagePoller) recordDeparture(s *subscription) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts := p.handoverCounts[s.topic]
	counts.departedCount++
	p.handoverCounts[s.topic] = counts
	p.removeLocked(s)
}

// resetHandoverCounts applies reset to the counts of each topic of each poller.
func (r *Router) resetHandoverCounts(reset func(*handoverCounts)) {
	for p := range r.getPollerVersions() {
		p.mutex.Lock()
		for topic, counts := range p.handoverCounts {
			reset(&counts)
			if p.handoverCounts[topic] = counts; counts == (handoverCounts{}) {
				delete(p.handoverCounts, topic)
			}
			p.recordChange(topic)
		}
		p.mutex.Unlock()
	}
}

func (r *Router) getPollerVersions() pollerVersions {
	table, versions := &r.messagePollers, pollerVersions{}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, p := range table.byKey {
		versions[p] = p.getVersion()
	}
	return versions
}

func (p *messagePoller) getVersion() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.version
}

// recordRegistration requires the mutex. The leader counts the subscribers of version, or of a later one.
func (p *messagePoller) recordRegistration(version uint64) {
	if version > p.registeredVersion {
		close(p.registered)
		p.registeredVersion, p.registered, p.unregisteredSince = version, make(chan struct{}), time.Now()
	}
}

// checkRegistration returns nil if version is registered. Otherwise it returns a channel that closes at the next registration.
func (p *messagePoller) checkRegistration(version uint64) (registered <-chan struct{}, unregisteredSince time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.registeredVersion >= version {
		return nil, time.Time{}
	}
	return p.registered, p.unregisteredSince
}

// waitForRegistration returns once the leaders have versions, or ctx has ended. It omits a poller whose leader has registered
// nothing for timeout, so the waits of an outage do not add up.
func waitForRegistration(ctx context.Context, versions pollerVersions, timeout time.Duration) {
	for p, version := range versions {
		for registered, since := p.checkRegistration(version); registered != nil; {
			select {
			case <-registered:
				registered, since = p.checkRegistration(version)
			case <-time.After(time.Until(since.Add(timeout))):
				registered = nil
			case <-ctx.Done():
				return
			}
		}
	}
}

// hasUnregisteredSubscription is true only after an adoption, because SUBSCRIBE waits for the leader.
func (c *connection) hasUnregisteredSubscription() bool {
	for _, s := range c.subscriptions {
		if registered, _ := s.poller.checkRegistration(s.version); registered != nil {
			return true
		}
	}
	return false
}
