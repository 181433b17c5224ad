package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/slotkv/slotkv/internal/base/concurrent"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// RequestRate asks the leader of a shard for the rate of a transfer that affects its clients.
const RequestRate = transport.Method[RateRequest, float64]("transfer.rate")

// Regulator runs the pacing.Pacer of a node. It is safe for concurrent use.
type Regulator struct {
	// ReadCounts returns the counts of the commands of the node's clients.
	ReadCounts func() pacing.Counts
	// ListLeaders returns the other nodes that lead a shard on this node's machine or on that of a
	// recipient, except on the machine of the node exempt.
	ListLeaders func(recipients []string, exempt string) []string
	Endpoint    *transport.Endpoint

	mutex sync.Mutex
	pacer pacing.Pacer
}

// AssignRate is the RateSource of this node's own clients.
func (r *Regulator) AssignRate(_ context.Context, request RateRequest) (float64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.pacer.AssignRate(time.Now(), r.ReadCounts(), request), nil
}

// NewRateSource returns the RateSource of a transfer from this node to recipients: the lowest rate of all
// leaders on their machines. Each of those thus divides its rate among all transfers of its machine,
// whichever shards they serve. A leader that does not answer within pacing.Interval is omitted.
func (r *Regulator) NewRateSource(recipients ...string) RateSource {
	return r.newRateSource(r.AssignRate, recipients, func() string { return "" })
}

// NewReliefRateSource is NewRateSource for a transfer that relieves the overloaded shard of this node.
// The overload must not slow it, so it asks neither this node nor any on the machine of the shard's leader.
func (r *Regulator) NewReliefRateSource(getLeader func() string, recipients ...string) RateSource {
	return r.newRateSource(func(context.Context, RateRequest) (float64, error) { return pacing.MaxRate, nil }, recipients, getLeader)
}

func (r *Regulator) newRateSource(own RateSource, recipients []string, getExempt func() string) RateSource {
	return func(ctx context.Context, request RateRequest) (float64, error) {
		ownRate, err := own(ctx, request)
		ctx, cancel := context.WithTimeout(ctx, pacing.Interval)
		defer cancel()
		rates := concurrent.Map(r.ListLeaders(recipients, getExempt()), -1, func(leader string) float64 {
			if assigned, err := RequestRate.Call(ctx, r.Endpoint, leader, request); err == nil {
				return assigned
			}
			return ownRate
		})
		return slices.Min(append(rates, ownRate)), err
	}
}
