package rebuild

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

// assignedRate, in bytes per second, would make each of these transfers last for hours.
const assignedRate = 1000

func getAssignedRate(context.Context, transfer.RateRequest) (float64, error) {
	return assignedRate, nil
}

// makeGrowingLog returns a Snapshot.MeasureRetainedLog whose log grows by stepBytes at each call.
func makeGrowingLog(stepBytes, maxBytes int64) func(uint64) (int64, int64) {
	var usedBytes atomic.Int64
	return func(uint64) (int64, int64) { return usedBytes.Add(stepBytes), maxBytes }
}

func TestRebuildExceedsItsAssignedRateBeforeTheLogIsDiscarded(t *testing.T) {
	sender := Snapshot{
		Snapshot: takeSourceSnapshot(t, 5*minTableBytes/valueBytes), Endpoint: transporttest.StartEndpoint(t),
		NewRateSource: func(...string) transfer.RateSource { return getAssignedRate }, MeasureRetainedLog: makeGrowingLog(1<<20, 64<<20),
	}
	store, endpoint := openStore(t, t.TempDir(), vfs.Default), transporttest.StartEndpoint(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	reader, writer := io.Pipe()
	var recipient errgroup.Group
	recipient.Go(func() error {
		defer reader.Close()
		return Restore(store, endpoint, sender.GetIndex(), reader)
	})
	_, err := sender.SendTo(ctx, endpoint.GetAddress(), writer, func() {})
	writer.CloseWithError(err)
	require.NoError(t, recipient.Wait())
}

func TestRebuildKeepsItsAssignedRateWhileTheLogSuffices(t *testing.T) {
	snapshot := takeSourceSnapshot(t, 100)
	for name, measureLog := range map[string]func(uint64) (int64, int64){
		"no writes": makeGrowingLog(0, 1), "few writes": makeGrowingLog(1<<20, 16<<30),
	} {
		rate, err := Snapshot{Snapshot: snapshot, MeasureRetainedLog: measureLog}.enforceMinRate(getAssignedRate)(t.Context(), transfer.RateRequest{})
		require.NoError(t, err)
		require.EqualValues(t, assignedRate, rate, name)
	}
}
