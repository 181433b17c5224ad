package router

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

// A refusal costs a router nearly as much as a reply, so only other routers can relieve one that lacks CPU time.

const (
	// lateInputDivisor gives the part of the request timeout for which a request may wait in the kernel of a router that keeps up.
	lateInputDivisor = 8
	// A router is overloaded after most requests have been late in minLateSampleCount consecutive samples. It reports each of them, so
	// the count of the last one includes the routers that the same surge has reached.
	minLateSampleCount = 3
	// unreadyDuration keeps a router out of its balancer after its last overload, which the departure of its clients has ended.
	unreadyDuration = 5 * time.Second
	// Each sample of an overload closes one connection in shedDivisor.
	shedDivisor = 4
)

var errRouterOverloaded = errors.New("the router reads its requests late for lack of CPU time, and most other routers do not")

// overloadState holds the measurements and decisions of watchOverload.
type overloadState struct {
	// These count the first inputs of idle connections since the last sample.
	inputCount, lateInputCount atomic.Int64
	// isUnready fails CheckReady. hasWarnedBalancer is set once that has happened.
	isUnready, hasWarnedBalancer atomic.Bool
	isShedding                   atomic.Bool
}

func (r *Router) recordInputDelay(delay time.Duration) {
	if r.overload.inputCount.Add(1); delay >= r.config.RequestTimeout/lateInputDivisor {
		r.overload.lateInputCount.Add(1)
	}
}

// watchOverload sends clients away while this router is overloaded and most others are not.
func (r *Router) watchOverload() {
	o := &r.overload
	var overloadedAt time.Time
	for lateSampleCount := 0; clock.Sleep(r.lifetime, wire.OverloadReportInterval) == nil; {
		isAlone := false
		if lateCount, count := o.lateInputCount.Swap(0), o.inputCount.Swap(0); 2*lateCount > count {
			counts, err := r.shards.ReportOverload(r.lifetime)
			lateSampleCount++
			isAlone = lateSampleCount >= minLateSampleCount && err == nil && 2*counts.Overloaded <= counts.Total
		} else {
			lateSampleCount = 0
		}
		if isAlone {
			overloadedAt = time.Now()
		}
		if isUnready := time.Since(overloadedAt) < unreadyDuration; o.isUnready.Swap(isUnready) != isUnready {
			o.hasWarnedBalancer.Store(false)
			r.config.Logger.Warn("the router's readiness has changed with its load", "is_ready", !isUnready)
		}
		// Without a balancer, the clients would only return with new handshakes.
		if o.isShedding.Store(isAlone && o.hasWarnedBalancer.Load()); o.isShedding.Load() {
			r.shedConnections()
		}
	}
}

func (r *Router) shedConnections() {
	for _, c := range r.listConnections() {
		if rand.IntN(shedDivisor) == 0 {
			c.isShed.Store(true)
			r.loop.WakeSoon(&c.socket)
		}
	}
}

// checkOverload is part of CheckReady.
func (r *Router) checkOverload() error {
	if !r.overload.isUnready.Load() {
		return nil
	}
	r.overload.hasWarnedBalancer.Store(true)
	return errRouterOverloaded
}

// closeIfShed closes a selected connection once its client would lose nothing but the connection.
func (c *connection) closeIfShed() {
	switch {
	case !c.isShed.Load():
	case !c.router.overload.isShedding.Load():
		c.isShed.Store(false)
	case c.work.task == nil && c.isBetweenRequests() && c.tracking == nil && len(c.subscriptions) == 0 && !c.isDraining &&
		!c.router.shards.HasAbandonedWrite(uint64(c.identity.ID)):
		c.isDraining = true
		c.router.counters.shedConnections.Add(1)
	}
}
