package capacity

import (
	"math"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// idleCores is added to the demand of each leader in plans, so that shards with little load are spread by their number.
	idleCores = 0.02
	// settlingTime is the age of a term from which its leader's load no longer includes the backlog of the election.
	settlingTime = 3000 * time.Millisecond
	// calibrationTime is the time constant of the usage for each unit of load.
	calibrationTime = 5 * time.Second
	// maxFollowerShare keeps a leader more expensive than a follower that answers many reads.
	maxFollowerShare = 0.7
)

// The usage for each unit of load, before any is measured.
var defaultLeaderUsage, defaultFollowerUsage = Amounts{CPU: 20e-6, Link: 400, Disk: 100}, Amounts{CPU: 5e-6, Link: 100, Disk: 100}

// shardHistory carries the load of a shard across an election, which restarts its leader's averages.
type shardHistory struct {
	load                    trend
	hasReported, isMeasured bool
	term                    uint64
	electedAt               time.Time
}

// sumRecentLoad includes the reads of the followers. A node of release 0.6.0 reports only averages.
func (s Shard) sumRecentLoad() (load float64) {
	if s.Load != nil && s.Replicas[s.Leader].Usage == (api.UsageReport{}) {
		return s.Load.GetLoad()
	}
	for _, replica := range s.Replicas {
		load += float64(replica.Usage.Load)
	}
	return load
}

// updateLoads returns the load of each shard. That of a new leader starts at the median of all reports, because its own may be of a backlog.
func (e *Estimator) updateLoads(shards []Shard, now time.Time) []float64 {
	loads, histories := make([]float64, len(shards)), make(map[api.ShardID]shardHistory, len(shards))
	var reportedLoads []float64
	for _, shard := range shards {
		if shard.Load != nil {
			reportedLoads = append(reportedLoads, shard.sumRecentLoad())
		}
	}
	medianLoad := findMedian(reportedLoads)
	for index, shard := range shards {
		history, wasListed := e.histories[shard.ID]
		if !wasListed || history.term != shard.Term {
			history.term, history.electedAt = shard.Term, now
		}
		if shard.Load != nil && !history.hasReported {
			if history.hasReported = true; shard.Load.MeasuredSeconds >= settlingTime.Seconds() {
				history.load, history.isMeasured = trend{average: shard.Load.GetLoad(), weight: trendTime.Seconds()}, true
			}
		}
		if shard.Load != nil && now.Sub(history.electedAt) >= settlingTime {
			load := shard.sumRecentLoad()
			if shard.Load.IsOverloaded() {
				load = max(load, history.load.average) // It serves less than its clients need.
			}
			history.load.addMeasurement(load, loadSensitivity, now.Sub(e.updatedAt))
			history.isMeasured = true
		} else if !history.isMeasured {
			history.load = trend{average: medianLoad, weight: trendTime.Seconds()}
		}
		histories[shard.ID], loads[index] = history, history.load.average
	}
	e.histories = histories
	return loads
}

// usageRatio is the moving average of what the replicas in one role use for each unit of load. It covers all machines, because a
// starved replica gets less than it needs, and one with idle cores works in smaller batches.
type usageRatio struct {
	usage Amounts
	load  float64
}

func (r *usageRatio) addSample(sample usageRatio, elapsed time.Duration) {
	if sample.load == 0 {
		return
	}
	retained := math.Exp(-elapsed.Seconds() / calibrationTime.Seconds())
	r.load = retained*r.load + sample.load
	for resource := range resourceCount {
		r.usage[resource] = retained*r.usage[resource] + sample.usage[resource]
	}
}

// computeUsage takes defaults for a resource without a measurement, such as a disk in memory.
func (r *usageRatio) computeUsage(defaults Amounts) Amounts {
	for resource, usage := range r.usage {
		if usage > 0 {
			defaults[resource] = usage / r.load
		}
	}
	return defaults
}

// calibrate returns the usage of any replica for each unit of its shard's load, and what a leader uses beyond that.
func (e *Estimator) calibrate(shards []Shard, elapsed time.Duration) (following, leading Amounts) {
	var leaders, followers usageRatio
	for _, shard := range shards {
		load := shard.sumRecentLoad()
		if shard.Load == nil || load == 0 || !shard.Replicas[shard.Leader].Usage.IsBusy() {
			continue
		}
		for replicaIndex, replica := range shard.Replicas {
			if replica.Usage == (api.UsageReport{}) {
				continue
			}
			sample, logCopyCount := &followers, 1
			if replicaIndex == shard.Leader {
				sample, logCopyCount = &leaders, len(shard.Replicas)-1
			}
			sample.load += load
			sample.usage[CPU] += float64(replica.Usage.OwnMillicores) / 1000
			sample.usage[Link] += float64(replica.Usage.ClientBytesPerSecond) + float64(logCopyCount)*shard.Load.WriteBytesPerSecond
			sample.usage[Disk] += float64(replica.Usage.DiskBytesPerSecond)
		}
	}
	e.leaderRatio.addSample(leaders, elapsed)
	e.followerRatio.addSample(followers, elapsed)
	leading, following = e.leaderRatio.computeUsage(defaultLeaderUsage), e.followerRatio.computeUsage(defaultFollowerUsage)
	following[CPU] = min(following[CPU], maxFollowerShare*leading[CPU])
	for resource := range resourceCount {
		leading[resource] = max(leading[resource]-following[resource], 0)
	}
	return following, leading
}
