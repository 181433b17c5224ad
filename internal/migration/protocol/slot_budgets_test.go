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
	budgets.ChargeWrite(now, 1, 100_250)
	require.Equal(t, 100*time.Second, budgets.GetSlotExhaustionEnd(1).Sub(now))
	require.True(t, budgets.GetSlotExhaustionEnd(2).IsZero())
	budgets.ChargeWrite(now, 3, 1250)
	require.Equal(t, time.Second, budgets.GetSlotExhaustionEnd(2).Sub(now))
}
