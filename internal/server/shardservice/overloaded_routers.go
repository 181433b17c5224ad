package shardservice

import (
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// routerCensus tells an overloaded router whether the others are overloaded too. It counts the routers that have a stream to this node.
type routerCensus struct {
	mutex     sync.Mutex
	countedAt time.Time
	counts    wire.RouterCounts
}

// answerOverloadReport serves wire.ModeOverloadReport. Thousands of routers may report at once, so they share a count for a while.
func (c *call) answerOverloadReport() {
	const countLifetime = wire.OverloadReportInterval / 10
	service, now := c.stream.service, time.Now()
	c.stream.overloadReportedAt.Store(&now)
	census := &service.routerCensus
	census.mutex.Lock()
	if now.Sub(census.countedAt) >= countLifetime {
		census.countedAt, census.counts = now, service.states.countRouters(now)
	}
	detail := census.counts.AppendDetail(nil)
	census.mutex.Unlock()
	c.finish(&wire.Reply{Detail: detail})
}

func (p *statePublisher) countRouters(now time.Time) (counts wire.RouterCounts) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	all, overloaded := map[wire.RouterID]struct{}{}, map[wire.RouterID]struct{}{}
	for st := range p.streams {
		all[st.routerID] = struct{}{}
		if reportedAt := st.overloadReportedAt.Load(); reportedAt != nil && now.Sub(*reportedAt) < wire.OverloadReportLifetime {
			overloaded[st.routerID] = struct{}{}
		}
	}
	return wire.RouterCounts{Overloaded: len(overloaded), Total: len(all)}
}
