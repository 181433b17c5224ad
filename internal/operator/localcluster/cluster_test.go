package localcluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/server/auth"
)

func TestRouterDoesNotInheritTheOperatorsPassword(t *testing.T) {
	t.Setenv(auth.PasswordVariable, "secret")
	cluster, err := CreateTemporary(t.TempDir(), Layout{ShardCount: 1, RouterCount: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	cluster.Binary = filepath.Join(t.TempDir(), "print-password")
	require.NoError(t, os.WriteFile(cluster.Binary, []byte("#!/bin/sh\necho \"password=$"+auth.PasswordVariable+".\"\nexec sleep 600\n"), 0o700))
	router := cluster.ListRouters()[0]
	require.NoError(t, cluster.Start(router))
	var log []byte
	require.Eventually(t, func() bool {
		log, _ = os.ReadFile(cluster.GetLogPath(router))
		return strings.HasSuffix(string(log), "\n")
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, "password=.\n", string(log))
}

func TestStoredProcessesOmitRouters(t *testing.T) {
	cluster, err := CreateTemporary(t.TempDir(), Layout{ShardCount: 1, RouterCount: 2})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	requireManifest := func() {
		manifest, err := readManifest(cluster.Directory)
		require.NoError(t, err)
		require.Equal(t, cluster.Manifest, manifest)
	}
	requireManifest()

	path := filepath.Join(cluster.Directory, manifestFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var earlierView Manifest
	require.NoError(t, json.Unmarshal(content, &earlierView))
	require.Empty(t, earlierView.ListRouters(), "release 0.4.0 compares these processes with its topology")
	require.Empty(t, earlierView.RouterSeeds)

	release050Content, err := json.Marshal(cluster.Manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, release050Content, 0o600))
	requireManifest()
}
