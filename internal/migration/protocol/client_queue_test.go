package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// poolModel is a client with a pool of connections, and a shard whose capacity changes when a migration starts.
type poolModel struct {
	// These are commands per second, before and during the migration. An offered rate of 0 is a closed loop.
	offered, capacity [2]float64
	// stall is the time without any answer at the start of the migration.
	stall time.Duration
	// burst is the time before the migration in which all connections are busy.
	burst time.Duration
	// warmup is the time without any traffic at the start of the model.
	warmup time.Duration
	// idlePercent is the spare CPU time from idleDelay after the start of the migration on.
	idlePercent int64
	idleDelay   time.Duration
}

func (m poolModel) run() (longestDelay time.Duration, refusedShare float64) {
	const connectionCount, baseLatency, refusalSpeedup = 256, 3 * time.Millisecond, 4
	const startTime, duration = 5 * time.Second, 15 * time.Second
	var queue ClientQueue
	var traffic Traffic
	var waitingCount, refusedCount float64
	isRefusing := false
	for now := time.Duration(0); now < duration; now += QueueSampleInterval {
		phase, seconds := int(min(now/startTime, 1)), QueueSampleInterval.Seconds()
		maxCount := m.capacity[phase] * seconds
		if isRefusing {
			maxCount *= refusalSpeedup
		} else if phase == 1 && now < startTime+m.stall {
			maxCount = 0
		}
		if waitingCount += m.offered[phase] * seconds; m.offered[phase] == 0 {
			waitingCount = maxCount + connectionCount
		}
		if now < m.warmup {
			waitingCount = 0
		}
		answeredCount := min(waitingCount, maxCount)
		waitingCount -= answeredCount
		if traffic.TotalTime += QueueSampleInterval; now >= startTime+m.idleDelay {
			traffic.IdleTime += QueueSampleInterval * time.Duration(m.idlePercent) / 100
		}
		traffic.CommandCount += int64(answeredCount)
		traffic.MovingWriteCount += int64(answeredCount) * int64(phase)
		if isRefusing {
			refusedCount += answeredCount
		} else if phase == 0 && now >= startTime-m.burst {
			traffic.LatencySum += connectionCount * QueueSampleInterval
		} else if answeredCount > 0 {
			traffic.LatencySum += time.Duration(min(answeredCount*float64(baseLatency)+waitingCount*float64(QueueSampleInterval), connectionCount*float64(QueueSampleInterval)))
		}
		longestDelay = max(longestDelay, time.Duration(waitingCount/max(m.offered[phase], m.capacity[phase])*float64(time.Second)))
		isRefusing = queue.AddSample(time.Unix(0, 0).Add(now), traffic, phase == 1)
	}
	return longestDelay, refusedCount / float64(traffic.CommandCount)
}

func TestClientQueueIsBoundedByRefusals(t *testing.T) {
	for _, capacity := range []float64{9000, 7000, 4000} {
		longestDelay, refusedShare := poolModel{offered: [2]float64{10_000, 10_000}, capacity: [2]float64{12_000, capacity}}.run()
		require.Less(t, longestDelay, 300*time.Millisecond)
		require.Less(t, refusedShare, 1.5*(1-capacity/10_000))
	}
}

func TestBurstBeforeAMigrationHidesNoClientQueue(t *testing.T) {
	longestDelay, _ := poolModel{offered: [2]float64{10_000, 10_000}, capacity: [2]float64{12_000, 7000}, burst: 2 * time.Second}.run()
	require.Less(t, longestDelay, 300*time.Millisecond)
}

// One connection with 100,000 cheap commands a second gives way to a closed loop of 80, which gets fewer answers.
func TestRefusalsEndIfTheShapeOfTheLoadHasChanged(t *testing.T) {
	const startTime, duration = 5 * time.Second, 30 * time.Second
	const limit = maxFutileDuration + 2*QueueSampleInterval
	for _, test := range []struct {
		writePercent, laterCount int64
		maxRefusalTime           time.Duration
	}{{2, 250, 0}, {30, 250, limit}, {30, 1500, limit}, {30, 2300, limit}} {
		var queue ClientQueue
		var traffic Traffic
		var refusalTime time.Duration
		for now := time.Duration(0); now < duration; now += QueueSampleInterval {
			answeredCount, concurrency := int64(2500), time.Duration(1)
			if now >= startTime {
				answeredCount, concurrency = test.laterCount, 80
				traffic.MovingWriteCount += answeredCount * test.writePercent / 100
			}
			traffic.CommandCount += answeredCount
			traffic.LatencySum += concurrency * QueueSampleInterval
			traffic.TotalTime += QueueSampleInterval
			if queue.AddSample(time.Unix(0, 0).Add(now), traffic, now >= startTime) {
				refusalTime += QueueSampleInterval
			}
		}
		require.LessOrEqual(t, refusalTime, test.maxRefusalTime, "%+v", test)
	}
}

func TestSlowDiskAfterTheFirstRefusalHidesNoClientQueue(t *testing.T) {
	longestDelay, _ := poolModel{offered: [2]float64{10_000, 10_000}, capacity: [2]float64{12_000, 7000}, idlePercent: 50, idleDelay: 2 * time.Second}.run()
	require.Less(t, longestDelay, 300*time.Millisecond)
}

func TestNothingIsRefusedWithoutAGrowingClientQueue(t *testing.T) {
	for name, model := range map[string]poolModel{
		"spare capacity":  {offered: [2]float64{10_000, 10_000}, capacity: [2]float64{20_000, 11_000}},
		"slow disk":       {offered: [2]float64{10_000, 10_000}, capacity: [2]float64{20_000, 5000}, idlePercent: 50},
		"closed loop":     {capacity: [2]float64{20_000, 5000}},
		"new closed loop": {capacity: [2]float64{20_000, 2000}, warmup: 4010 * time.Millisecond},
		"falling load":    {offered: [2]float64{10_000, 2000}, capacity: [2]float64{20_000, 5000}},
		"rising load":     {offered: [2]float64{10_000, 30_000}, capacity: [2]float64{20_000, 15_000}},
		"stall":           {offered: [2]float64{10_000, 10_000}, capacity: [2]float64{20_000, 20_000}, stall: time.Second},
	} {
		_, refusedShare := model.run()
		require.Zero(t, refusedShare, name)
	}
}

func TestStallsOfAClosedLoopAreNoClientQueue(t *testing.T) {
	const connectionCount, roundsPerSample, startTime, duration = 100, 10, 5 * time.Second, 15 * time.Second
	const stall = 3 * recentWindow
	var queue ClientQueue
	var traffic Traffic
	for now := time.Duration(0); now < duration; now += QueueSampleInterval {
		traffic.TotalTime += QueueSampleInterval
		if now < startTime {
			traffic.CommandCount += connectionCount * roundsPerSample
			traffic.LatencySum += connectionCount * QueueSampleInterval
		} else if now%stall == 0 {
			traffic.CommandCount += connectionCount
			traffic.MovingWriteCount += connectionCount
			traffic.LatencySum += connectionCount * stall
			traffic.ExcessLatencySum += connectionCount * (stall - recentWindow/2)
		}
		require.False(t, queue.AddSample(time.Unix(0, 0).Add(now), traffic, now >= startTime), "at %v", now)
	}
}
