package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDebtOfALargeWriteRefusesOnlyItsSlot(t *testing.T) {
	var budgets SlotBudgets
	now := time.Unix(1000, 0)
	budgets.SetRate(now, WriteRate{1, 1000})
	budgets.ChargeWrite(now, 1, 0, 100_250)
	require.Equal(t, 100*time.Second, budgets.GetSlotExhaustionEnd(1, 0).Sub(now))
	require.True(t, budgets.GetSlotExhaustionEnd(2, 0).IsZero())
	budgets.ChargeWrite(now, 3, 0, 1250)
	require.Equal(t, time.Second, budgets.GetSlotExhaustionEnd(2, 0).Sub(now))
}

func TestDebtOfALargeWriteRefusesOtherTagsOnlyAfterASecondTagHasHadOne(t *testing.T) {
	const id, firstTag, secondTag, idleTag = 1, 10, 11, 12
	var budgets SlotBudgets
	now := time.Unix(1000, 0)
	budgets.SetRate(now, WriteRate{1, 1000})
	for range 2 {
		budgets.ChargeWrite(now, id, firstTag, minLargeWriteBytes)
	}
	require.True(t, budgets.GetSlotExhaustionEnd(id, firstTag).After(now))
	require.True(t, budgets.GetSlotExhaustionEnd(id, idleTag).IsZero())
	budgets.ChargeWrite(now, id, secondTag, minLargeWriteBytes)
	require.True(t, budgets.GetSlotExhaustionEnd(id, idleTag).After(now))
}
