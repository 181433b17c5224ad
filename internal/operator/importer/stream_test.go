package importer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestTranslatorRecordsWhatTheStreamOmits(t *testing.T) {
	var commands []string
	translator := &translator{slots: slot.NewFullSet(), omitsReadCounts: true, addUnit: func(_ []byte, unit ...[][]byte) error {
		for _, args := range unit {
			commands = append(commands, string(bytes.Join(args, []byte(" "))))
		}
		return nil
	}}
	const claim = "XCLAIM events group consumer 0 5-0 TIME 1 RETRYCOUNT 1 FORCE JUSTID LASTID 5-0"
	for _, line := range []string{claim, "DEL purchase"} {
		require.NoError(t, translator.translateCommand(bytes.Fields([]byte(line))))
	}
	require.Equal(t, []string{claim, "XGROUP SETID events group 5-0 ENTRIESREAD -1", "DEL purchase"}, commands)
	require.Equal(t, slot.NewSet(slot.HashKey([]byte("purchase"))), translator.deletedSlots)
}
