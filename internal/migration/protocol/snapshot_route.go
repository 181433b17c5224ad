package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// MinStagedBytes is the size below which a table's syncs and its ingestion cost more than they save.
	MinStagedBytes = 4 << 20
	// maxPartBytes is the stored size of a part that has no base table.
	maxPartBytes = 16 << 20
	// maxSenderLag is how many entries a follower may lack and still send a snapshot.
	maxSenderLag = 1000

	// A snapshot that takes less than minSnapshotDuration at smallSnapshotRate is sent at that rate, and a
	// larger one in no less time: a burst would save a small migration little.
	smallSnapshotRate   = 48 << 20
	minSnapshotDuration = 500 * time.Millisecond

	// An inline chunk shares the destination's log with client writes, which queue behind it. Its size
	// and the chunks in flight therefore grow with the rate, from one of minChunkBytes at smallSnapshotRate.
	minChunkBytes, maxChunkBytes = 32 << 10, 256 << 10
	maxChunksInFlight            = 3

	// firstExclusionDuration is how long a chain omits a follower whose link has failed. It doubles each time:
	// most failures are one stall of a machine, and the follower must fetch every table that omits it.
	firstExclusionDuration = 3 * time.Second
	// firstInlineDuration is how long chunks replace tables after a failure. It doubles each time.
	firstInlineDuration = 5 * time.Second
)

// Follower is a replica of a shard as its leader sees it.
type Follower struct {
	Address  string `json:"address"`
	IsVoter  bool   `json:"is_voter"`
	IsActive bool   `json:"is_active"`
	// Lag counts the committed entries that it lacks.
	Lag uint64 `json:"lag"`
	// IsDegraded means that it is clearly slower than its peers.
	IsDegraded bool `json:"is_degraded,omitzero"`
	// IsNearChain means that a follower of the source shares its zone with one of the destination, where a chain can start.
	IsNearChain bool `json:"-"`
}

func (f Follower) canSend() bool { return f.IsActive && !f.IsDegraded && f.Lag <= maxSenderLag }

// ChooseSender returns the follower of the source that sends a snapshot, or "" for its leader.
// A large snapshot comes from the follower with the lowest of transferCounts, the snapshots that each is sending,
// because the leader serves the clients. An urgent one comes from that with the highest, so that the leader and the other follower
// are a quorum whose links and processors carry no table. Successive attempts rotate over all replicas, and successive
// migrations over equally busy followers that are equally near.
func ChooseSender(followers []Follower, transferCounts map[string]int, spec *api.MigrationSpec, attempt int, estimatedBytes int64) string {
	senders := slices.DeleteFunc(slices.Clone(followers), func(f Follower) bool { return !f.canSend() || estimatedBytes < MinStagedBytes })
	first := int(spec.ID % api.Epoch(max(len(senders), 1)))
	senders = slices.Concat(senders[first:], senders[:first])
	computeCost := func(f Follower) int {
		cost := 2 * transferCounts[f.Address]
		if spec.IsUrgent {
			cost = -cost
		}
		if !f.IsNearChain {
			cost++
		}
		return cost
	}
	slices.SortStableFunc(senders, func(a, b Follower) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	return append(senders, Follower{})[attempt%(len(senders)+1)].Address
}

// ChooseMaxRate returns the highest bytes per second for a snapshot.
func ChooseMaxRate(estimatedBytes int64) float64 {
	return max(float64(estimatedBytes)/minSnapshotDuration.Seconds(), smallSnapshotRate)
}

// ListHealthyReplicas returns the replicas of a destination whose queues a migration yields to.
func ListHealthyReplicas(leader string, followers []Follower) []string {
	addresses := []string{leader}
	for _, f := range followers {
		if f.IsActive && !f.IsDegraded {
			addresses = append(addresses, f.Address)
		}
	}
	return addresses
}

// ChooseChunkShape returns the size of an inline chunk and the number in flight.
func ChooseChunkShape(limit api.ImportLimit, bytesPerSecond float64) (chunkBytes, inFlightCount int) {
	scale := max(1, int(bytesPerSecond/smallSnapshotRate))
	return ChooseEntryBytes(limit, min(scale*minChunkBytes, maxChunkBytes)), min(scale, maxChunksInFlight)
}

// ChoosePartBytes returns the target size of the parts of a staged snapshot.
func ChoosePartBytes(limit api.ImportLimit) int { return ChooseEntryBytes(limit, maxPartBytes) }

// SnapshotRoute chooses how one sender reaches the destination: with tables along a chain of its
// replicas, or with chunks inside its log.
type SnapshotRoute struct {
	EstimatedBytes int64
	// Leader and Followers are the destination's, and Limit is its import limit, as last reported.
	Leader    string
	Followers []Follower
	Limit     api.ImportLimit
	// SecondarySender is the result of ChooseSecondarySender, until it fails.
	SecondarySender string

	isLeaderUnreachable bool
	exclusions          map[string]exclusion
	inlineUntil         time.Time
	inlineDuration      time.Duration
}

type exclusion struct {
	until    time.Time
	duration time.Duration
}

// ChooseChain returns the replicas that would stage the next part, or nil if the next chunk travels inline.
// They include a majority of the voters, so a table is as durable as the entry that names it. The
// leader is last.
func (r *SnapshotRoute) ChooseChain(now time.Time) (chain []string) {
	if r.Leader == "" || r.EstimatedBytes < MinStagedBytes || ChoosePartBytes(r.Limit) < MinStagedBytes || now.Before(r.inlineUntil) {
		return nil
	}
	if chain = r.buildChain(now, false); chain == nil {
		chain = r.buildChain(now, true)
	}
	return chain
}

func (r *SnapshotRoute) buildChain(now time.Time, includesDegraded bool) (chain []string) {
	for _, follower := range r.Followers {
		if follower.IsActive && (includesDegraded || !follower.IsDegraded) && !now.Before(r.exclusions[follower.Address].until) {
			chain = append(chain, follower.Address)
		}
	}
	if chain = append(chain, r.Leader); !r.IsDurableOn(chain) {
		return nil
	}
	return chain
}

// IsDurableOn reports whether the holders of a table include the leader and a majority of the voters.
func (r *SnapshotRoute) IsDurableOn(holders []string) bool {
	voterCount, holderCount := 1, 1
	for _, follower := range r.Followers {
		if follower.IsVoter {
			if voterCount++; slices.Contains(holders, follower.Address) {
				holderCount++
			}
		}
	}
	return slices.Contains(holders, r.Leader) && 2*holderCount > voterCount
}

// HasSecondarySender reports whether the next parts are shared with the secondary sender. One sender reaches any import limit.
func (r *SnapshotRoute) HasSecondarySender() bool {
	return r.SecondarySender != "" && r.Limit == api.ImportLimit{}
}

// GetPathLimit returns the first Path that the next part may not take. Only two senders have the capacity to fan out.
func (r *SnapshotRoute) GetPathLimit() Path {
	if r.HasSecondarySender() && !r.isLeaderUnreachable {
		return pathCount
	}
	return PathFanOut
}

// HandleFailure learns that staging on a path to chain has failed: at the link to unreachable, or for another
// reason if that is empty. The next parts avoid that link, if necessary by omitting the follower at one end. Without one
// to omit, chunks replace tables for a while, since they need only a quorum and can be relayed.
func (r *SnapshotRoute) HandleFailure(now time.Time, path Path, chain []string, unreachable string) {
	order := slices.Concat(path.ListChains(chain)...)
	index := slices.Index(order, unreachable)
	if unreachable == chain[len(chain)-1] {
		if path == PathFanOut && len(chain) > 1 {
			r.isLeaderUnreachable = true
			return
		}
		index--
	}
	if index >= 0 {
		if r.exclusions == nil {
			r.exclusions = map[string]exclusion{}
		}
		duration := max(2*r.exclusions[order[index]].duration, firstExclusionDuration)
		r.exclusions[order[index]] = exclusion{now.Add(duration), duration}
		return
	}
	r.inlineDuration = max(2*r.inlineDuration, firstInlineDuration)
	r.inlineUntil = now.Add(r.inlineDuration)
}
