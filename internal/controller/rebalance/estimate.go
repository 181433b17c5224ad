package rebalance

import (
	"cmp"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	// moveOverhead is the time that a migration takes besides copying.
	moveOverhead = 100 * time.Millisecond
	// defaultBytesPerSecond stands in for a measurement until minSampleBytes have been migrated.
	defaultBytesPerSecond = 100e6
	minSampleBytes        = 256e6
	// minSampledMigrationBytes leaves out the migrations whose duration is all overhead.
	minSampledMigrationBytes = 16e6
	// maxSamplesPerDestination lets the rates follow a change of hardware or load.
	maxSamplesPerDestination = 8
)

// ListMachinesFunc returns the distinct machines of the replicas of shards.
type ListMachinesFunc func(shards ...api.ShardID) []string

// Rates are stored bytes per second. Concurrent migrations share a link and a disk, so a rate is that
// of a shard or machine and not of a migration.
type Rates struct {
	Shard, Machine float64
	// Imports replace Shard for the destinations that have been measured, because the slowest one ends a plan.
	Imports map[api.ShardID]float64
	// ImportLimits are those of the destinations that have one.
	ImportLimits map[api.ShardID]float64
}

// throughput adds up migrations, in the order of their start.
type throughput struct {
	byteCount float64
	// busyDuration is the time in which at least one of them ran.
	busyDuration time.Duration
	busyUntil    time.Time
}

func (t throughput) add(migration *api.Migration) throughput {
	t.byteCount += float64(migration.Progress.EstimatedBytes)
	if migration.UpdatedAt.After(t.busyUntil) {
		t.busyDuration += min(migration.UpdatedAt.Sub(migration.CreatedAt), migration.UpdatedAt.Sub(t.busyUntil))
		t.busyUntil = migration.UpdatedAt
	}
	return t
}

func (t throughput) addAtRate(byteCount int64, bytesPerSecond float64) throughput {
	t.byteCount += float64(byteCount)
	t.busyDuration += time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
	return t
}

func (t throughput) getRate() float64 { return t.byteCount / t.busyDuration.Seconds() }

// MeasureRates derives the rates of a plan from finished migrations, oldest first. Urgent migrations are
// paced differently, so those of the other kind count only while the plan's own kind has too few.
func MeasureRates(finished []api.Migration, isUrgent bool, listMachines ListMachinesFunc) Rates {
	rates := cmp.Or(measureKind(finished, isUrgent, listMachines), measureKind(finished, !isUrgent, listMachines), &Rates{Shard: defaultBytesPerSecond, Machine: defaultBytesPerSecond})
	return *rates
}

// measureKind returns nil if the migrations of the kind have moved less than minSampleBytes.
func measureKind(finished []api.Migration, isUrgent bool, listMachines ListMachinesFunc) *Rates {
	samples := slices.DeleteFunc(slices.Clone(finished), func(m api.Migration) bool {
		return m.IsUrgent != isUrgent || m.State != api.MigrationSucceeded || m.Progress.EstimatedBytes < minSampledMigrationBytes || !m.UpdatedAt.After(m.CreatedAt)
	})
	sampleCounts := map[api.ShardID]int{}
	slices.Reverse(samples)
	samples = slices.DeleteFunc(samples, func(m api.Migration) bool {
		sampleCounts[m.Destination]++
		return sampleCounts[m.Destination] > maxSamplesPerDestination
	})
	slices.SortFunc(samples, func(a, b api.Migration) int { return a.CreatedAt.Compare(b.CreatedAt) })
	shards, machines := map[api.ShardID]throughput{}, map[string]throughput{}
	for index := range samples {
		m := &samples[index]
		shards[m.Source], shards[m.Destination] = shards[m.Source].add(m), shards[m.Destination].add(m)
		for _, machine := range listMachines(m.Source, m.Destination) {
			machines[machine] = machines[machine].add(m)
		}
	}
	// The faster end of a migration was its bottleneck; the other had capacity to spare.
	var total throughput
	imports := map[api.ShardID]throughput{}
	for _, m := range samples {
		rate := max(shards[m.Source].getRate(), shards[m.Destination].getRate())
		total, imports[m.Destination] = total.addAtRate(m.Progress.EstimatedBytes, rate), imports[m.Destination].addAtRate(m.Progress.EstimatedBytes, rate)
	}
	if total.byteCount < minSampleBytes {
		return nil
	}
	rates := &Rates{Shard: total.getRate(), Machine: total.getRate(), Imports: map[api.ShardID]float64{}}
	for id, imported := range imports {
		if imported.byteCount >= minSampleBytes {
			rates.Imports[id] = imported.getRate()
		}
	}
	for _, machine := range machines {
		rates.Machine = max(rates.Machine, machine.getRate())
	}
	return rates
}

// EstimateDuration returns the time that the busiest shard or machine needs for its moves.
func EstimateDuration(moves []api.PlannedMove, rates Rates, settings api.Settings, listMachines ListMachinesFunc) time.Duration {
	var longest time.Duration
	shardTimes, machineTimes := map[api.ShardID]time.Duration{}, map[string]time.Duration{}
	for _, move := range moves {
		computeShare := func(bytesPerSecond float64, concurrency int) time.Duration {
			return max(time.Duration(float64(move.Bytes)/bytesPerSecond*float64(time.Second)), moveOverhead/time.Duration(concurrency))
		}
		importRate := cmp.Or(rates.Imports[move.Destination], rates.Shard)
		if limit := rates.ImportLimits[move.Destination]; limit > 0 {
			importRate = min(importRate, limit)
		}
		shardTimes[move.Source] += computeShare(max(rates.Shard, rates.Imports[move.Destination]), settings.MovesPerShard)
		shardTimes[move.Destination] += computeShare(importRate, settings.MovesPerShard)
		longest = max(longest, moveOverhead, shardTimes[move.Source], shardTimes[move.Destination])
		for _, machine := range listMachines(move.Source, move.Destination) {
			machineTimes[machine] += computeShare(rates.Machine, settings.MovesPerMachine)
			longest = max(longest, machineTimes[machine])
		}
	}
	return longest
}
