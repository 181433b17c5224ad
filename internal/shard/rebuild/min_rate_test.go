package rebuild

import (
	"context"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/rpc/transfer"
	"github.com/slotkv/slotkv/internal/rpc/transfer/pacing"
	"github.com/slotkv/slotkv/internal/rpc/transport/transporttest"
)

// makeGrowingLog returns a Snapshot.MeasureRetainedLog whose log grows by stepBytes at each call.
func makeGrowingLog(stepBytes, maxBytes int64) func(uint64) (int64, int64) {
	var usedBytes atomic.Int64
	return func(uint64) (int64, int64) { return usedBytes.Add(stepBytes), maxBytes }
}

// The sender is paused throughout, so the tables would take twice the timeout at its assigned rate.
func TestRebuildExceedsItsAssignedRateBeforeTheLogIsDiscarded(t *testing.T) {
	const timeoutSeconds = 30
	sender := Snapshot{
		Snapshot: takeSourceSnapshot(t, 2*timeoutSeconds*pacing.MinRate/valueBytes), Endpoint: transporttest.StartEndpoint(t),
		MeasureRetainedLog: makeGrowingLog(1<<20, 64<<20),
	}
	store, endpoint := openStore(t, t.TempDir(), vfs.Default), transporttest.StartEndpoint(t)
	ctx, cancel := context.WithTimeout(t.Context(), timeoutSeconds*time.Second)
	defer cancel()
	sender.Regulator = transfer.StartRegulator(ctx, sender.Endpoint, filepath.Join(t.TempDir(), "probe"), pacing.DefaultObjective)
	go func() {
		for ; ctx.Err() == nil; _ = clock.Sleep(ctx, 100*time.Millisecond) {
			sender.Regulator.PauseWork([]string{sender.Endpoint.GetAddress()}, time.Second)
		}
	}()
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
		require.Less(t, Snapshot{Snapshot: snapshot, MeasureRetainedLog: measureLog}.newMinRateSource()(0), 1000.0, name)
	}
}
