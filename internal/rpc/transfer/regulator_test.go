package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

func TestTransferFollowsTheSlowestLeaderOfItsMachines(t *testing.T) {
	const expectedRate = 1234
	neighbor, stopped := transporttest.StartEndpoint(t), transporttest.StartEndpoint(t)
	require.NoError(t, stopped.Close())
	RequestRate.Handle(neighbor, func(context.Context, RateRequest) (float64, error) { return expectedRate, nil })
	regulator := &Regulator{
		Endpoint:   transporttest.StartEndpoint(t),
		ReadCounts: func() pacing.Counts { return pacing.Counts{} },
		ListLeaders: func(recipients []string, exempt string) []string {
			if len(recipients) == 0 || exempt == neighbor.GetAddress() {
				return []string{stopped.GetAddress()}
			}
			return []string{stopped.GetAddress(), neighbor.GetAddress()}
		},
	}
	assigned, err := regulator.NewRateSource()(t.Context(), RateRequest{FlowID: "backup"})
	require.NoError(t, err)
	require.GreaterOrEqual(t, assigned, float64(pacing.MinRate))

	assigned, err = regulator.NewReliefRateSource(neighbor.GetAddress, "recipient")(t.Context(), RateRequest{FlowID: "relief"})
	require.NoError(t, err)
	require.EqualValues(t, pacing.MaxRate, assigned)

	flow := StartFlow(t.Context(), pacing.MaxRate, regulator.NewRateSource("recipient"))
	require.Eventually(t, func() bool { return flow.GetRate() == expectedRate }, time.Minute, time.Millisecond)
}
