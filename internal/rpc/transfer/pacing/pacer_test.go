package pacing

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	firstBound        = 32 * time.Microsecond
	commandsPerSecond = 6000
)

// simulatedNode serves clients that share one resource, a link or a disk, with the transfers.
type simulatedNode struct {
	// capacity is the bytes per second of the resource, and roundTrip the least latency of a command.
	capacity  float64
	roundTrip time.Duration
	// senderRate is the most that a transfer achieves.
	senderRate float64
	isUrgent   bool

	pacer      Pacer
	random     *rand.Rand
	now        time.Time
	counts     [18]int64
	sentBytes  [3]int64
	latencies  []time.Duration
	queueDelay time.Duration
}

func newSimulatedNode(capacity float64, roundTrip time.Duration) *simulatedNode {
	n := &simulatedNode{capacity: capacity, roundTrip: roundTrip, senderRate: MaxRate, random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(1e9, 0)}
	n.run(10*time.Second, 0)
	return n
}

// run returns the mean rate of all transfers together, and the clients' p99.9.
func (n *simulatedNode) run(duration time.Duration, transferCount int) (meanRate float64, tail time.Duration) {
	rates := make([]float64, transferCount)
	n.latencies = n.latencies[:0]
	for range duration / Interval {
		histogram, totalRate := NewHistogram(firstBound, n.counts[:]), 0.0
		if n.now.Nanosecond() == 0 {
			n.pacer.ObserveLatencies(n.now, histogram)
		}
		for index, rate := range rates {
			n.sentBytes[index] += int64(rate * Interval.Seconds())
			assigned := n.pacer.AssignRate(n.now, histogram, Request{fmt.Sprint(index), n.sentBytes[index], n.isUrgent})
			rates[index] = min(assigned, n.senderRate)
			totalRate += rates[index]
		}
		// The wait grows with the utilization. Bytes beyond the capacity queue up in the sockets.
		meanWait := 0.2 * float64(time.Millisecond) / max(1-totalRate/n.capacity, 0.1)
		n.queueDelay = min(max(n.queueDelay+time.Duration((totalRate/n.capacity-1)*float64(Interval)), 0), Interval)
		for index := range rates {
			rates[index] *= min(1, n.capacity/totalRate)
		}
		totalRate = min(totalRate, n.capacity)
		for range int(commandsPerSecond * Interval.Seconds()) {
			latency := n.roundTrip + n.queueDelay + time.Duration(n.random.ExpFloat64()*(meanWait+float64(n.roundTrip)/4))
			n.counts[min(bits.Len64(uint64(latency/firstBound)), len(n.counts)-1)]++
			n.latencies = append(n.latencies, latency)
		}
		n.now, meanRate = n.now.Add(Interval), meanRate+totalRate*Interval.Seconds()/duration.Seconds()
	}
	slices.Sort(n.latencies)
	return meanRate, n.latencies[len(n.latencies)*999/1000]
}

func TestRateApproachesTheCapacityWithinTheTailBound(t *testing.T) {
	for _, capacity := range []float64{65e6, 320e6, 1200e6} {
		for _, roundTrip := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond} {
			for _, transferCount := range []int{1, 3} {
				t.Run(fmt.Sprint(capacity, roundTrip, transferCount), func(t *testing.T) {
					node := newSimulatedNode(capacity, roundTrip)
					_, baselineTail := node.run(10*time.Second, 0)
					node.run(3*time.Second, transferCount)
					rate, tail := node.run(30*time.Second, transferCount)
					t.Logf("%.2f of the capacity at %.2f times the tail", rate/capacity, tail.Seconds()/baselineTail.Seconds())
					require.Greater(t, rate, 0.7*capacity)
					require.Less(t, tail.Seconds(), 2*baselineTail.Seconds())
				})
			}
		}
	}
}

func TestRateKeepsItsMinimumWhenLatencyHasAnotherCause(t *testing.T) {
	node := newSimulatedNode(1e9, time.Millisecond)
	node.roundTrip = time.Second
	node.run(time.Second, 2)
	rate, _ := node.run(time.Second, 2)
	require.InEpsilon(t, MinRate, rate, 0.01)
}

func TestRateStaysNearThatOfASlowSender(t *testing.T) {
	node := newSimulatedNode(1e9, time.Millisecond)
	node.senderRate = 50e6
	node.run(5*time.Second, 1)
	require.InEpsilon(t, maxLead*maxFactor*node.senderRate, node.pacer.rate, 0.02)
}

func TestTransfersDoNotRaiseTheBaseline(t *testing.T) {
	node := newSimulatedNode(100e6, time.Millisecond)
	expected := node.pacer.getThreshold()
	for range 5 {
		node.run(10*time.Second, 1)
		node.run(3*time.Second, 0)
	}
	require.InEpsilon(t, expected, node.pacer.getThreshold(), 0.1)
}

func TestBaselineForgetsAnOverload(t *testing.T) {
	node := newSimulatedNode(100e6, time.Millisecond)
	expected := node.pacer.getThreshold()
	node.counts[len(node.counts)-1] += 1_000_000
	node.run(12*time.Second, 0)
	require.InEpsilon(t, expected, node.pacer.getThreshold(), 0.1)
}

func TestNodeWithoutClientsIsNotPaced(t *testing.T) {
	var pacer Pacer
	now, idle := time.Unix(1e9, 0), NewHistogram(firstBound, nil)
	require.EqualValues(t, InitialRate, pacer.AssignRate(now, idle, Request{}))
	require.EqualValues(t, MaxRate, pacer.AssignRate(now.Add(Interval), idle, Request{}))
}

func TestNodeWhoseClientsHaveLeftIsNotPaced(t *testing.T) {
	node := newSimulatedNode(100e6, time.Millisecond)
	node.run(5*time.Second, 1)
	require.Less(t, node.pacer.rate, float64(MaxRate))
	unchanged := NewHistogram(firstBound, node.counts[:])
	node.pacer.AssignRate(node.now, unchanged, Request{FlowID: "0"})
	require.EqualValues(t, MaxRate, node.pacer.AssignRate(node.now.Add(Interval), unchanged, Request{FlowID: "0"}))
}

func TestUrgentTransferIgnoresAMildSlowdownButNotALargeOne(t *testing.T) {
	node := newSimulatedNode(1e9, time.Millisecond)
	node.isUrgent, node.roundTrip = true, 10*time.Millisecond
	rate, _ := node.run(5*time.Second, 3)
	require.Greater(t, rate, 0.7*node.capacity)

	node.roundTrip = 2 * minUrgentThreshold
	node.run(2*time.Second, 3)
	require.EqualValues(t, MinRate, node.pacer.rate)
}

func TestUrgentTransferRecoversIfSlowingDownDoesNotHelp(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		node := newSimulatedNode(400e6, time.Millisecond)
		node.isUrgent, node.roundTrip = isUrgent, 2*minUrgentThreshold
		node.run(7*time.Second, 3)
		rate, _ := node.run(3*time.Second, 3)
		require.Equal(t, isUrgent, rate > 0.7*node.capacity, "%g bytes per second", rate)
	}
}

func TestOnlyAnUrgentTransferAcceptsTheLatencyOfAnOverload(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		node := newSimulatedNode(1e9, 2*maxThreshold)
		node.isUrgent = isUrgent
		node.run(2*time.Second, 1)
		require.Equal(t, isUrgent, node.pacer.rate > MinRate)
	}
}

func TestUrgentRateOutlastsASlowPartAndStillFallsAtOnce(t *testing.T) {
	node := newSimulatedNode(1e9, time.Millisecond)
	node.isUrgent, node.senderRate = true, 50e6
	node.run(5*time.Second, 1)
	require.GreaterOrEqual(t, node.pacer.rate, float64(urgentInitialRate))
	node.roundTrip = 2 * minUrgentThreshold
	node.run(2*Interval, 1)
	require.Less(t, node.pacer.rate, maxLead*node.senderRate)
}
