package protocol

import (
	"flag"
	"fmt"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "seed of the first simulated schedule")
	scheduleCount = flag.Uint64("schedules", defaultScheduleCount, "number of simulated schedules")
	isSerial      = flag.Bool("serial", false, "run the schedules in order, so that -failfast stops at the first failure")
	traceLength   = flag.Int("trace", 60, "number of events to print after a failure")
)

const keysPerSlot = 4

func TestMain(m *testing.M) {
	// The live heap is tiny and each failover allocates a State, so the default spends most of the
	// time collecting.
	debug.SetGCPercent(2000)
	m.Run()
}

// runSchedule migrates random slots among all shards under writes, with faults at faultRate.
func runSchedule(t *testing.T, seed uint64, faultRate float64) *world {
	w := newWorld(t, seed)
	w.limits.MaxBatchBytes = (1 + w.random.IntN(4)) * operationBytes
	w.estimatedBytes = int64(w.random.IntN(2)) * MinStagedBytes
	drawSlot := func() slot.ID { return slot.ID(w.random.IntN(slotCount)) }
	drawShard := func() *simulatedShard { return w.shards[w.random.IntN(shardCount)] }
	for range slotCount * keysPerSlot {
		w.writeKey(drawSlot(), w.random.IntN(keysPerSlot))
	}
	w.faultRate = faultRate
	endAt := w.now.Add(600 * time.Millisecond)
	repeat := func(meanInterval time.Duration, step func()) {
		w.repeatUntil(meanInterval, func() bool {
			step()
			return w.now.After(endAt)
		})
	}
	repeat(time.Duration(1+w.random.IntN(4))*300*time.Microsecond, func() {
		switch choice := w.random.IntN(40); {
		case choice == 0:
			w.submitWrite(operation{Slot: drawSlot(), Key: wholeSlot})
		case choice < 8:
			w.submitWrite(operation{Slot: drawSlot(), Key: w.random.IntN(keysPerSlot)})
		default:
			w.writeKey(drawSlot(), w.random.IntN(keysPerSlot))
		}
	})
	repeat(12*time.Millisecond, func() {
		// A fifth of the faulty schedules prepare half of their migrations, and let some of those time out.
		if w.prepareTimeout = 0; faultRate > 0 && seed%5 == 0 && w.random.IntN(2) == 0 {
			w.prepareTimeout = 1 + w.drawDuration(400*time.Millisecond)
		}
		migration := w.admitMigration(slot.NewSet(drawSlot(), drawSlot(), drawSlot()), drawShard().id, api.PolicyThrottle)
		if migration != nil && migration.IsPrepared() && w.random.IntN(4) > 0 {
			w.scheduleAfter(w.drawDuration([]time.Duration{2, 100}[w.random.IntN(2)]*time.Millisecond), func() { w.releaseMigration(migration) })
		}
		if migration != nil && faultRate > 0 && w.random.IntN(4) == 0 {
			w.scheduleAfter(w.drawDuration(30*time.Millisecond), func() { w.cancelMigration(migration) })
		}
	})
	if faultRate > 0 {
		repeat(time.Duration(10+w.random.IntN(60))*time.Millisecond, func() { drawShard().replaceLeader(w.random.IntN(8) == 0) })
		repeat(2*time.Millisecond, func() { drawShard().askForOutcome(drawSlot()) })
	}
	w.runFor(endAt.Sub(w.now) + 200*time.Millisecond)
	w.checkTermination()
	for _, migration := range w.migrations {
		isExpired := migration.IsPrepared() && migration.UpdatedAt.After(migration.PreparedUntil) && strings.Contains(migration.Message, "not released")
		if migration.State == api.MigrationFailed && !isExpired && !strings.Contains(migration.Message, "cutover attempts failed") {
			require.True(t, w.shards[migration.Source].wasRebuilt && strings.Contains(migration.Message, "cannot read its log"),
				"no fault explains the failure of migration %d: %s", migration.ID, migration.Message)
		}
	}
	return w
}

func chooseFaultRate(seed uint64) float64 { return []float64{0.001, 0.004, 0.015, 0.05}[seed%4] }

// TestSimulation replays one schedule with -seed N -schedules 1.
func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if !*isSerial {
				t.Parallel()
			}
			runSchedule(t, seed, chooseFaultRate(seed))
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(8) {
		require.Equal(t, runSchedule(t, seed, chooseFaultRate(seed)).trace, runSchedule(t, seed, chooseFaultRate(seed)).trace)
	}
}

func TestSimulationReachesEveryOutcome(t *testing.T) {
	counts := map[api.MigrationState]int{}
	for seed := range uint64(20) {
		for _, migration := range runSchedule(t, seed, chooseFaultRate(seed)).migrations {
			counts[migration.State]++
		}
	}
	t.Log(counts)
	require.Greater(t, counts[api.MigrationSucceeded], counts[api.MigrationFailed]+counts[api.MigrationCancelled])
	require.Positive(t, counts[api.MigrationFailed])
	require.Positive(t, counts[api.MigrationCancelled])
}

func TestMigrationsSucceedWithoutFaults(t *testing.T) {
	for seed := range uint64(20) {
		migrations := runSchedule(t, seed, 0).migrations
		require.NotEmpty(t, migrations)
		for _, migration := range migrations {
			require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
			require.Positive(t, migration.Progress.PauseMicros)
		}
	}
}

func TestFailoversResumeInsteadOfAborting(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(t, seed)
		w.limits.MaxBatchBytes = 2 * operationBytes
		for key := range 40 {
			w.writeKey(0, key)
		}
		w.runFor(10 * time.Millisecond)
		migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyRefuse)
		for range 8 {
			w.writeKey(0, w.random.IntN(40))
			w.runFor(w.drawDuration(20 * time.Millisecond))
			w.shards[w.random.IntN(2)].replaceLeader(false)
		}
		w.checkTermination()
		require.Equal(t, api.MigrationSucceeded, migration.State, migration.Message)
		imported, _ := w.shards[1].leader.state.GetMigration(migration.ID)
		require.LessOrEqual(t, imported.Progress.SnapshotBytes, int64(40*len(`[{"Slot":0,"Key":40,"Value":40}]`)), "the snapshot restarted")
	}
}

func TestRollbackEndsWhenTheDestinationIsRemoved(t *testing.T) {
	w := newWorld(t, 1)
	source := w.shards[0].leader
	w.shards[1].leader.isStopped = true
	migration := w.admitMigration(slot.NewSet(0), 1, api.PolicyThrottle)
	w.runFor(time.Minute)
	require.Equal(t, api.MigrationFailed, migration.State)
	require.Len(t, source.state.exports, 1)
	export := source.exports[migration.ID]
	export.postEvent(export.exporter.HandleDestinationRemoved)
	w.checkTermination()
}
