package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

const baselineInterval = time.Second

// RequestRate asks the leader of a shard for the rate of a transfer that affects its clients.
const RequestRate = transport.Method[RateRequest, float64]("transfer.rate")

// Regulator runs the pacing.Pacer of a node. It is safe for concurrent use.
type Regulator struct {
	// ReadLatencies returns the cumulative latencies of the node's clients.
	ReadLatencies func() pacing.Histogram
	// ListLeaders returns the other nodes that lead a shard on this node's machine or on that of a recipient.
	ListLeaders func(recipients []string) []string
	Endpoint    *transport.Endpoint

	mutex sync.Mutex
	pacer pacing.Pacer
}

// Run keeps the baseline current until ctx ends.
func (r *Regulator) Run(ctx context.Context) {
	for clock.Sleep(ctx, baselineInterval) == nil {
		r.mutex.Lock()
		r.pacer.ObserveLatencies(time.Now(), r.ReadLatencies())
		r.mutex.Unlock()
	}
}

// AssignRate is the RateSource of this node's own clients.
func (r *Regulator) AssignRate(_ context.Context, request RateRequest) (float64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pacer.AssignRate(time.Now(), r.ReadLatencies(), request), nil
}

// NewRateSource returns the RateSource of a transfer from this node to recipients: the lowest rate of all
// leaders on their machines. Each of those thus divides its rate among all transfers of its machine,
// whichever shards they serve. A leader that does not answer within pacing.Interval is omitted.
func (r *Regulator) NewRateSource(recipients ...string) RateSource {
	return func(ctx context.Context, request RateRequest) (float64, error) {
		ownRate, err := r.AssignRate(ctx, request)
		ctx, cancel := context.WithTimeout(ctx, pacing.Interval)
		defer cancel()
		rates := concurrent.Map(r.ListLeaders(recipients), -1, func(leader string) float64 {
			if assigned, err := RequestRate.Call(ctx, r.Endpoint, leader, request); err == nil {
				return assigned
			}
			return ownRate
		})
		return slices.Min(append(rates, ownRate)), err
	}
}
