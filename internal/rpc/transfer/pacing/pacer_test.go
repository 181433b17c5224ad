package pacing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	commandsPerSecond = 6000
	// maxQueueDelay is what the socket buffers hold.
	maxQueueDelay = 300 * time.Millisecond
)

// simulatedNode serves clients that share one resource, such as a processor or a disk, with the transfers.
type simulatedNode struct {
	// capacity is the bytes per second of the resource, and linkRate the most that the transfers achieve.
	capacity, linkRate float64
	// baseLatency is the least latency of a command.
	baseLatency time.Duration

	pacer        Pacer
	meter        Meter
	random       *rand.Rand
	now          time.Time
	commandCount int64
	sentBytes    [3]int64
	rates        [3]float64
	queueDelay   time.Duration
}

func newSimulatedNode(capacity, linkRate float64, baseLatency time.Duration) *simulatedNode {
	return &simulatedNode{
		capacity: capacity, linkRate: linkRate, baseLatency: baseLatency,
		meter: Meter{Objective: DefaultObjective}, random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(1e9, 0),
	}
}

// run returns the mean rate of all transfers together, and the clients' p99.
func (n *simulatedNode) run(duration time.Duration, transferCount int) (meanRate float64, tail time.Duration) {
	var latencies []time.Duration
	for range duration / Interval {
		totalRate := 0.0
		for index := range transferCount {
			n.sentBytes[index] += int64(n.rates[index] * Interval.Seconds())
			assigned := n.pacer.AssignRate(n.now, n.meter.GetCounts(n.commandCount), Request{fmt.Sprint(index), n.sentBytes[index]})
			n.rates[index] = min(assigned, n.linkRate/float64(transferCount))
			totalRate += n.rates[index]
		}
		n.queueDelay = min(max(n.queueDelay+time.Duration((totalRate/n.capacity-1)*float64(Interval)), 0), maxQueueDelay)
		for range int(commandsPerSecond * Interval.Seconds()) {
			latency := n.baseLatency + n.queueDelay + time.Duration(n.random.ExpFloat64()*float64(2*time.Millisecond))
			n.meter.ObserveLatency(1, latency)
			n.commandCount, latencies = n.commandCount+1, append(latencies, latency)
		}
		n.now, meanRate = n.now.Add(Interval), meanRate+totalRate*Interval.Seconds()/duration.Seconds()
	}
	slices.Sort(latencies)
	return meanRate, latencies[len(latencies)*99/100]
}

func TestSuccessiveTransfersFillTheLinkWithinTheObjective(t *testing.T) {
	for _, baseLatency := range []time.Duration{100 * time.Microsecond, 2 * time.Millisecond, DefaultObjective * 3 / 5} {
		node := newSimulatedNode(1000e6, 800e6, baseLatency)
		for range 10 {
			// From initialRate, 40 increases reach the link's rate.
			node.run(40*Interval, 1)
			rate, _ := node.run(3*time.Second, 1)
			require.InEpsilon(t, node.linkRate, rate, 0.01, baseLatency)
			node.run(2*time.Second, 0)
		}
	}
}

func TestRateApproachesTheCapacityOfASharedResource(t *testing.T) {
	for _, capacity := range []float64{65e6, 320e6, 1200e6} {
		for _, transferCount := range []int{1, 3} {
			node := newSimulatedNode(capacity, 1.5*capacity, 2*time.Millisecond)
			node.run(5*time.Second, transferCount)
			rate, tail := node.run(30*time.Second, transferCount)
			require.Greater(t, rate, 0.75*capacity, "%d transfers", transferCount)
			require.Less(t, tail, DefaultObjective*3/2, "%d transfers, capacity %g", transferCount, capacity)
		}
	}
}

func TestLatencyOfAnotherCauseSlowsTransfersOnlyBriefly(t *testing.T) {
	for _, baseLatency := range []time.Duration{DefaultObjective, 3 * DefaultObjective} {
		node := newSimulatedNode(1000e6, 300e6, baseLatency)
		node.run(5*time.Second, 1)
		rate, _ := node.run(10*time.Second, 1)
		require.InEpsilon(t, node.linkRate, rate, 0.01, baseLatency)
		// After each levelTimeout, the test at MinRate and the recovery from it take under 4 s.
		rate, _ = node.run(3*levelTimeout, 1)
		require.Greater(t, rate, 0.8*node.linkRate, baseLatency)

		node.capacity, node.baseLatency = 200e6, time.Millisecond
		node.run(levelCount*levelTimeout, 1)
		_, tail := node.run(10*time.Second, 1)
		require.Less(t, tail, DefaultObjective*3/2, "the objective applies again")
	}
}

func TestRateStaysAtItsMinimumAboveFourTimesTheObjective(t *testing.T) {
	node := newSimulatedNode(1000e6, 300e6, 4*DefaultObjective)
	node.run(10*time.Second, 2)
	rate, _ := node.run(10*time.Second, 2)
	require.InEpsilon(t, MinRate, rate, 0.01)
}

func TestShortStallCostsLittleRate(t *testing.T) {
	node, totalRate := newSimulatedNode(1000e6, 300e6, time.Millisecond), 0.0
	const stallCount = 10
	node.run(5*time.Second, 1)
	for range stallCount {
		node.meter.ObserveLatency(commandsPerSecond/10, 2*DefaultObjective)
		rate, _ := node.run(2*time.Second, 1)
		totalRate += rate
	}
	require.Greater(t, totalRate/stallCount, 0.9*node.linkRate)
}

func TestFrequentStallsOfAnotherCauseDoNotHoldTheRateAtItsMinimum(t *testing.T) {
	node, totalRate := newSimulatedNode(1000e6, 300e6, time.Millisecond), 0.0
	const stallCount = 120
	for range stallCount {
		node.meter.ObserveLatency(commandsPerSecond/50, DefaultObjective*3/2)
		rate, _ := node.run(5*Interval, 1)
		totalRate += rate
	}
	require.Greater(t, totalRate/stallCount, 0.5*node.linkRate)
}

func TestNextTransferOfAPlanStartsAtTheReducedRate(t *testing.T) {
	node := newSimulatedNode(50e6, 1000e6, time.Millisecond)
	node.run(20*time.Second, 1)
	node.run(2*time.Second, 0)
	rate, _ := node.run(Interval, 1)
	require.Less(t, rate, float64(initialRate))
}

func TestNodeWithoutClientsIsNotPaced(t *testing.T) {
	var pacer Pacer
	now := time.Unix(1e9, 0)
	require.EqualValues(t, initialRate, pacer.AssignRate(now, Counts{}, Request{}))
	require.EqualValues(t, MaxRate, pacer.AssignRate(now.Add(Interval), Counts{}, Request{}))
}

func TestStallOfAllCommandsIsNotTakenForIdleness(t *testing.T) {
	node := newSimulatedNode(100e6, 1000e6, time.Millisecond)
	node.run(5*time.Second, 1)
	require.Less(t, node.pacer.AssignRate(node.now, node.pacer.counts, Request{FlowID: "0"}), 2*node.capacity)
}

func TestStartDoesNotFillTheQueueOfASlowLink(t *testing.T) {
	node := newSimulatedNode(150e6, MaxRate, time.Millisecond)
	_, tail := node.run(5*time.Second, 1)
	require.Less(t, tail, 2*DefaultObjective)
}
