package localcluster

import (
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
