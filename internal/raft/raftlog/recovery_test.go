package raftlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The current log has lower sequence numbers, as after a rebuild of the replica.
func TestLogThatWasCopiedOverAnOlderOneIsRefused(t *testing.T) {
	older, current := makeOptions(t, vfs.Default), makeOptions(t, vfs.Default)
	l := openLog(t, older)
	for len(l.segments) < 5 {
		appendAndPrepare(t, l)
	}
	require.NoError(t, l.Truncate(l.segments[3].header.base.Index, 0))
	require.NoError(t, l.Close())
	l = openLog(t, current)
	appendEntries(t, l, 2, 1)
	require.NoError(t, l.Close())

	require.NoError(t, os.Remove(filepath.Join(older.Directory, lastSequenceName))) // os.CopyFS overwrites no file.
	require.NoError(t, os.CopyFS(older.Directory, os.DirFS(current.Directory)))
	_, err := Open(older)
	require.ErrorIs(t, err, ErrMixedSegments)
	require.ErrorContains(t, err, formatSegmentName(1))
}
