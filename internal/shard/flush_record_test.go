package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/slot"
)

func TestRecentFlushOfAPeerCountsWhateverTheSkewOfTheClocks(t *testing.T) {
	require.True(t, flushReport{Age: time.Minute, MayBeSkewed: true}.mayPairWithCurrentFlush(time.Second, time.Second))
	require.False(t, flushReport{Age: time.Minute}.mayPairWithCurrentFlush(time.Second, time.Second))
	require.False(t, flushReport{Age: -1}.mayPairWithCurrentFlush(time.Hour, time.Hour))
}

func TestFlushesThatArriveBeforeAReportDoNotCountAsItsRetries(t *testing.T) {
	var history slotHistory
	arrival, missed := time.Now().Add(-time.Second), slot.NewSet(7)
	require.Equal(t, 1, history.recordMissedSlots(missed, arrival))
	require.Zero(t, history.recordMissedSlots(missed, arrival))
	require.Equal(t, 2, history.recordMissedSlots(missed, time.Now()))
}
