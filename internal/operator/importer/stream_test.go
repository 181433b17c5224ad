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

func TestRestoreOfAnAtomicSlotMigrationNeedsNoChecksum(t *testing.T) {
	unitCount := 0
	translator := &translator{slots: slot.NewFullSet(), reporter: newReporter(Options{OnFinding: func(Finding) {}})}
	translator.addUnit = func([]byte, ...[][]byte) error { unitCount++; return nil }
	// Redis 8.8 has replicated this hash.
	payload := []byte("\x10\x0c\x0c\x00\x00\x00\x02\x00\x81a\x02\x01\x01\xff\x0e\x00\x00\x00\x00\x00\x00\x00\x00\x00")
	args := makeCommand("RESTORE", []byte("hash"), []byte("0"), payload, []byte("ABSTTL"))
	require.NoError(t, translator.translateCommand(args))
	require.Equal(t, 1, unitCount)
	payload[len(payload)-1] = 1
	require.Error(t, translator.translateCommand(args))
}
