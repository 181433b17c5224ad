package transfer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
)

// newSimulatedRegulator returns a Regulator with the peer "peer", whose probes take delays[0], and a disk whose probes take delays[1].
func newSimulatedRegulator(ctx context.Context, getDelays func() [2]time.Duration) *Regulator {
	r := &Regulator{lifetime: ctx, objective: pacing.DefaultObjective}
	newProbe := func(index int) func() (probeResult, error) {
		return func() (probeResult, error) {
			delay := getDelays()[index]
			time.Sleep(delay)
			return probeResult{SyncDuration: time.Duration(index) * delay}, nil
		}
	}
	r.disk = r.newResource("self", "", r.objective, newProbe(1))
	r.peers.Store(hop{address: "peer"}, r.newResource("peer", "", r.objective, newProbe(0)))
	return r
}

func measureFlowRate(t *testing.T, flow *Flow, duration time.Duration) (bytesPerSecond float64) {
	for end := time.Now().Add(duration); time.Now().Before(end); bytesPerSecond += blockBytes / duration.Seconds() {
		require.NoError(t, flow.WaitToSend(t.Context(), blockBytes, "peer"))
	}
	return bytesPerSecond
}

func TestFlowYieldsToEachResourceDownToItsMinRate(t *testing.T) {
	const minRate, maxRate = 20 << 20, 200 << 20
	for index, expectedLimit := range []string{"the link to peer", "the disk of self"} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second) // The probes end.
			congestedAt := time.Now().Add(3 * time.Second)
			regulator := newSimulatedRegulator(t.Context(), func() (delays [2]time.Duration) {
				if time.Now().After(congestedAt) {
					delays[index] = 50 * time.Millisecond
				}
				return delays
			})
			flow := regulator.NewFlow(FlowOptions{MaxRate: maxRate})
			measureFlowRate(t, flow, 2*time.Second)
			require.InEpsilon(t, maxRate, measureFlowRate(t, flow, time.Second), 0.05)
			measureFlowRate(t, flow, 2*time.Second)
			require.InEpsilon(t, pacing.MinRate, measureFlowRate(t, flow, 2*time.Second), 0.2)
			require.Equal(t, expectedLimit, flow.GetLimit())

			urgent := regulator.NewFlow(FlowOptions{GetMinRate: func(int64) float64 { return minRate }})
			require.InEpsilon(t, minRate, measureFlowRate(t, urgent, 2*time.Second), 0.2)
		})
	}
}
