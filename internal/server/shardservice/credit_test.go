package shardservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/shardclient/wire"
)

func TestHotTagHasItsOwnCreditAndLeavesThatOfTheStream(t *testing.T) {
	var credit streamCredit
	calls := make([]callCredit, 120)
	for index := range calls {
		credit.addCall(&calls[index], uint64(max(index-99, 0)), true)
	}
	calls[0].tagPercent = 10
	for _, step := range []struct{ index, percent, requestCredit, tagCredit int }{{0, 50, 11, 11}, {100, 200, 41, 0}, {101, 0, 0, 0}} {
		requestCredit, tagCredit := credit.finishCall(&calls[step.index], step.percent)
		require.Equal(t, [2]int{step.requestCredit, step.tagCredit}, [2]int{requestCredit, tagCredit}, "call %d", step.index)
	}
	for index := range calls {
		requestCredit, _ := credit.finishCall(&calls[index], 1)
		require.Equal(t, 1, requestCredit)
	}
	require.Zero(t, credit.openCount+credit.hotOpenCount+len(credit.openCountByTag)+len(credit.hotTags))
}

func TestByteCreditFollowsTheDeliveredRate(t *testing.T) {
	const bytesPerMillisecond = 10_000
	var credit streamCredit
	require.Equal(t, wire.InitialByteCredit, credit.computeByteCredit(0, 0))
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		if credit.recordInput(bytesPerMillisecond, now); now > byteCreditInterval {
			require.InEpsilon(t, wire.InitialByteCredit+100*bytesPerMillisecond, credit.computeByteCredit(0, now), 0.02)
			require.InEpsilon(t, wire.InitialByteCredit+300*bytesPerMillisecond, credit.computeByteCredit(200*time.Millisecond, now), 0.02)
		}
	}
	require.Equal(t, wire.InitialByteCredit, credit.computeByteCredit(0, time.Second+2*byteCreditInterval))
}
