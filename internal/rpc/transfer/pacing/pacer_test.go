package pacing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	stepDuration = 250 * time.Microsecond
	blockBytes   = 256 << 10
	seedCount    = 5
)

// simulatedResource is one queue that serves capacity bytes a second to several processes.
type simulatedResource struct {
	capacity float64
	isDisk   bool
	// drawLatency returns the delay of a probe without a queue.
	drawLatency func() time.Duration
	processes   []*simulatedProcess
	random      *rand.Rand
	now, freeAt time.Time
}

type simulatedProcess struct {
	pacer *Pacer
	// demand limits the bytes per second, unless it is 0.
	demand    float64
	readyAt   time.Time
	sentBytes float64
	// probeAt is the end of the running probe, or else the start of the next.
	probeAt   time.Time
	isProbing bool
}

func newSimulatedResource(seed uint64, capacity float64, latency time.Duration, processCount int) *simulatedResource {
	r := &simulatedResource{capacity: capacity, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	r.drawLatency = func() time.Duration { return latency + time.Duration(r.random.ExpFloat64()*float64(latency)/4) }
	for range processCount {
		r.addProcess()
	}
	return r
}

func (r *simulatedResource) addProcess() {
	r.processes = append(r.processes, &simulatedProcess{pacer: NewPacer(DefaultObjective), probeAt: r.now.Add(time.Duration(r.random.Int64N(int64(ProbeInterval))))})
}

// runFor returns the bytes per second that the resource has served, and the p99 of its queueing delay.
func (r *simulatedResource) runFor(duration time.Duration) (rate float64, tailDelay time.Duration) {
	var delays []time.Duration
	var busyDuration time.Duration
	for _, p := range r.processes {
		p.sentBytes = 0
	}
	for range duration / stepDuration {
		delay := max(r.freeAt.Sub(r.now), 0)
		delays, busyDuration = append(delays, delay), busyDuration+min(delay, stepDuration)
		r.freeAt = r.now.Add(delay)
		for _, p := range r.processes {
			r.stepProcess(p, delay)
		}
		if delay == 0 {
			busyDuration += min(r.freeAt.Sub(r.now), stepDuration)
		}
		r.now = r.now.Add(stepDuration)
	}
	slices.Sort(delays)
	return min(busyDuration.Seconds()/duration.Seconds(), 1) * r.capacity, delays[len(delays)*99/100]
}

func (r *simulatedResource) stepProcess(p *simulatedProcess, delay time.Duration) {
	if !r.now.Before(p.probeAt) {
		if p.isProbing = !p.isProbing; p.isProbing {
			p.pacer.BeginProbe(r.now, r.isDisk)
			p.probeAt = r.now.Add(delay + r.drawLatency())
		} else {
			var diskDuration time.Duration
			if r.isDisk {
				diskDuration = r.now.Sub(p.pacer.probeStartedAt)
			}
			p.pacer.EndProbe(r.now, diskDuration)
			p.probeAt = r.now.Add(ProbeInterval)
		}
	}
	for !r.now.Before(p.readyAt) && p.pacer.Admit(r.now, blockBytes) == 0 {
		p.sentBytes, r.freeAt = p.sentBytes+blockBytes, r.freeAt.Add(time.Duration(blockBytes/r.capacity*float64(time.Second)))
		if p.demand > 0 {
			p.readyAt = r.now.Add(time.Duration(blockBytes / p.demand * float64(time.Second)))
		}
	}
}

func TestWorkFillsAResourceWithinTheObjective(t *testing.T) {
	for _, capacity := range []float64{65e6, 115e6, 320e6, 1200e6} {
		for _, latency := range []time.Duration{200 * time.Microsecond, 2 * time.Millisecond, 10 * time.Millisecond} {
			for _, processCount := range []int{1, 3, 6} {
				r := newSimulatedResource(1, capacity, latency, processCount)
				r.runFor(3 * time.Second)
				// It runs for longer than the baseline is remembered.
				rate, tailDelay := r.runFor(40 * time.Second)
				t.Logf("%4.0f MB/s, latency %v, %d processes: %.2f of the capacity, p99 %v", capacity/1e6, latency, processCount, rate/capacity, tailDelay)
				require.Greater(t, rate, 0.85*capacity)
				require.Less(t, tailDelay, 2*(DefaultObjective+latency))
			}
		}
	}
}

func TestStartDoesNotFillTheQueueOfASlowLink(t *testing.T) {
	for _, capacity := range []float64{30e6, 150e6} {
		_, tailDelay := newSimulatedResource(1, capacity, time.Millisecond, 1).runFor(5 * time.Second)
		require.Less(t, tailDelay, 2*DefaultObjective, capacity)
	}
}

func TestLateProcessGetsItsShareAndLeavesTheQueueShort(t *testing.T) {
	for seed := range uint64(seedCount) {
		r := newSimulatedResource(seed, 115e6, time.Millisecond, 1)
		for range 3 {
			r.runFor(5 * time.Second)
			r.addProcess()
		}
		r.runFor(5 * time.Second)
		_, tailDelay := r.runFor(time.Minute)
		require.Less(t, tailDelay, DefaultObjective*3/2)
		for _, p := range r.processes {
			require.Greater(t, p.sentBytes/60, r.capacity/float64(len(r.processes))/2)
		}
	}
}

// Each end stops for 6% of the time, 60 ms on average.
func TestStallsOfAnotherCauseCostLittleRate(t *testing.T) {
	for seed := range uint64(seedCount) {
		for _, capacity := range []float64{115e6, 1150e6} {
			r := newSimulatedResource(seed, capacity, 0, 1)
			r.drawLatency = func() time.Duration {
				if r.random.Float64() < 2*ProbeInterval.Seconds() {
					return min(time.Duration(r.random.ExpFloat64()*float64(60*time.Millisecond)), 200*time.Millisecond)
				}
				return 2 * time.Millisecond
			}
			r.runFor(3 * time.Second)
			rate, _ := r.runFor(30 * time.Second)
			require.Greater(t, rate, 0.75*capacity)
		}
	}
}

func TestSlowOrNoisyResourceIsStillFilled(t *testing.T) {
	r := newSimulatedResource(1, 300e6, 100*time.Millisecond, 1)
	r.drawLatency = func() time.Duration { return 100 * time.Millisecond }
	r.runFor(10 * time.Second)
	rate, _ := r.runFor(30 * time.Second)
	require.Greater(t, rate, 0.8*r.capacity)

	r = newSimulatedResource(1, 300e6, 0, 1)
	r.drawLatency = func() time.Duration { return time.Duration(r.random.Int64N(int64(40 * time.Millisecond))) }
	r.runFor(10 * time.Second)
	rate, _ = r.runFor(30 * time.Second)
	require.Greater(t, rate, 0.6*r.capacity)
}

func TestSlowEpisodeOfADiskNeverRaisesTheRate(t *testing.T) {
	r := newSimulatedResource(1, 600e6, 500*time.Microsecond, 1)
	r.runFor(5 * time.Second)
	drawNormalLatency := r.drawLatency
	r.drawLatency = func() time.Duration { return 35 * time.Millisecond }
	r.runFor(time.Second)
	for range 8 {
		rate, _ := r.runFor(time.Second)
		require.Less(t, rate, 2.0*MinRate)
	}
	r.drawLatency = drawNormalLatency
	r.runFor(2 * time.Second)
	rate, _ := r.runFor(5 * time.Second)
	require.Greater(t, rate, 0.85*r.capacity)
}

func TestLastingLatencyOfAnotherCauseBecomesTheBaseline(t *testing.T) {
	r := newSimulatedResource(1, 300e6, time.Millisecond, 1)
	r.runFor(5 * time.Second)
	r.drawLatency = func() time.Duration { return 20 * time.Millisecond }
	r.runFor(25 * time.Second)
	rate, _ := r.runFor(10 * time.Second)
	require.Greater(t, rate, 0.85*r.capacity)
}

func TestRateOutlastsIdlenessAndLightWork(t *testing.T) {
	for _, capacity := range []float64{20e6, 800e6} {
		r := newSimulatedResource(1, capacity, time.Millisecond, 1)
		r.runFor(10 * time.Second)
		r.processes[0].demand = capacity / 10
		r.runFor(10 * time.Second)
		r.now = r.now.Add(time.Hour)
		r.processes[0].probeAt, r.processes[0].isProbing = r.now, false
		r.runFor(time.Second)
		require.InEpsilon(t, capacity, r.processes[0].pacer.GetRate(), 0.6)
	}
}

func TestPauseHoldsWorkToTheMinimumAndKeepsTheRate(t *testing.T) {
	r := newSimulatedResource(1, 300e6, time.Millisecond, 1)
	r.runFor(5 * time.Second)
	pacer := r.processes[0].pacer
	pacer.Pause(r.now, time.Second)
	r.runFor(time.Second)
	require.Less(t, r.processes[0].sentBytes, 2.0*MinRate)
	require.InEpsilon(t, r.capacity, pacer.GetRate(), 0.3)
}

func TestUnansweredProbesPauseNoWork(t *testing.T) {
	pacer, now := NewPacer(DefaultObjective), time.Unix(1e9, 0)
	pacer.BeginProbe(now, false)
	pacer.EndProbe(now, 0)
	countAdmittedBytes := func() (byteCount int) {
		pacer.BeginProbe(now, false)
		for end := now.Add(time.Second); now.Before(end); now = now.Add(stepDuration) {
			if pacer.Admit(now, blockBytes) == 0 {
				byteCount += blockBytes
			}
		}
		pacer.AbandonProbe(now)
		return byteCount
	}
	require.Less(t, countAdmittedBytes(), 2*MinRate)
	require.InEpsilon(t, InitialRate, countAdmittedBytes(), 0.05)
}

func TestWorkThatCannotWaitDelaysOtherWorkOnlyBriefly(t *testing.T) {
	pacer, now := NewPacer(DefaultObjective), time.Unix(1e9, 0)
	pacer.Charge(now, 10*InitialRate)
	require.Equal(t, maxDebtDuration, pacer.Admit(now, blockBytes))
	require.Zero(t, pacer.Admit(now.Add(2*maxDebtDuration), blockBytes))
}

func TestDiskGetsAShorterQueueThanALink(t *testing.T) {
	r := newSimulatedResource(1, 600e6, 300*time.Microsecond, 3)
	r.isDisk = true
	r.runFor(3 * time.Second)
	rate, tailDelay := r.runFor(30 * time.Second)
	require.Greater(t, rate, 0.8*r.capacity)
	require.Less(t, tailDelay, DefaultObjective/queuesPerCommand)
}
