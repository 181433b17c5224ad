package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// backupChain takes backups of two values that compress to the same size whatever their version.
type backupChain struct {
	t       *testing.T
	cluster *clustertest.Cluster
	parent  string
	flags   []string
}

func startBackupChain(t *testing.T, parent string, flags ...string) backupChain {
	chain := backupChain{t, clustertest.Start(t, clustertest.Options{}), parent, flags}
	chain.setValue("a", 0)
	chain.setValue("b", 0)
	return chain
}

func (c backupChain) setValue(key string, version int) {
	require.NoError(c.t, c.cluster.NewClient().Set(c.t.Context(), key, makeRandomText(20_000)+fmt.Sprint(version), 0).Err())
}

func (c backupChain) takeBackup(name, base string, flags ...string) {
	if base != "" {
		flags = append(flags, "--base", c.parent+"/"+base)
	}
	c.cluster.RunCLI(append(append([]string{"backup", "--dir", c.parent + "/" + name}, flags...), c.flags...)...)
}

func (c backupChain) requireRestorable(name string) {
	clustertest.RequireSuccess(c.t, append([]string{"backup", "check", "--dir", c.parent + "/" + name}, c.flags...)...)
}

func (c backupChain) requirePruned(expected map[string]backup.State, flags ...string) {
	c.t.Helper()
	output := clustertest.RequireSuccess(c.t, append(append([]string{"backup", "prune", "--json", "--dir", c.parent}, flags...), c.flags...)...)
	var entries []backup.Entry
	require.NoError(c.t, json.Unmarshal([]byte(output), &entries))
	actual := map[string]backup.State{}
	for _, entry := range entries {
		if actual[entry.Name] = entry.State; entry.State == backup.StateKept {
			c.requireRestorable(entry.Name)
		}
	}
	require.Equal(c.t, expected, actual)
}

func (c backupChain) runRetentionScenario() {
	c.takeBackup("1", "")
	c.setValue("a", 2)
	c.takeBackup("2", "1")
	c.setValue("a", 3)
	c.takeBackup("3", "2")
	c.requirePruned(map[string]backup.State{"1": "kept", "2": "kept", "3": "kept"}, "--keep-within", "1h")
	expected := map[string]backup.State{"1": "expired", "2": "deleted", "3": "kept"}
	c.requirePruned(expected, "--keep", "1", "--dry-run")
	c.requireRestorable("2")
	c.requirePruned(expected, "--keep", "1")
	c.takeBackup("4", "")
	c.requirePruned(map[string]backup.State{"1": "expired", "3": "kept", "4": "kept"}, "--keep", "2")
	c.requirePruned(map[string]backup.State{"1": "deleted", "3": "deleted", "4": "kept"}, "--keep", "1")
	c.takeBackup("1", "4")
}

func TestPruneKeepsTheDataOfKeptBackups(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	unrelatedPath := filepath.Join(c.parent, "notes", "part-1")
	require.NoError(t, os.Mkdir(filepath.Dir(unrelatedPath), 0o700))
	require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
	c.runRetentionScenario()
	require.FileExists(t, unrelatedPath)
	require.NoDirExists(t, c.parent+"/2")
	clustertest.RequireFailure(t, "holds no backups", "backup", "prune", "--dir", c.parent+"/4", "--keep", "1")

	other := startBackupChain(t, c.parent)
	other.takeBackup("other", "")
	c.requirePruned(map[string]backup.State{"other": "kept", "1": "kept", "4": "expired"}, "--keep", "1")
}

func TestPruneSparesTheBaseOfARunningBackup(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("old", "")
	c.takeBackup("new", "")
	runBackup := func(name, base string, action func()) error {
		_, err := backup.Create(t.Context(), c.cluster.Admin, backup.Options{
			Directory: c.parent + "/" + name, BaseDirectory: c.parent + "/" + base, OnProgress: runOnce("copying", action),
		})
		return err
	}
	require.NoError(t, runBackup("running", "old", func() {
		c.requirePruned(map[string]backup.State{"old": "expired", "new": "kept", "running": "incomplete"}, "--keep", "1")
	}))
	c.requireRestorable("running")

	require.ErrorContains(t, runBackup("failed", "new", func() { require.NoError(t, os.Remove(c.parent+"/new/backup.id")) }), "backup new was deleted or replaced")
	c.requirePruned(map[string]backup.State{"old": "expired", "new": "deleted", "running": "kept", "failed": "deleted"}, "--keep", "1", "--delete-incomplete")
}

func TestReusedBackupNameIsNotTakenForTheBase(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("monday", "")
	c.takeBackup("tuesday", "monday")
	require.NoError(t, os.RemoveAll(c.parent+"/monday"))
	// The new pack has the length of the old one, and another value.
	other := startBackupChain(t, c.parent)
	other.setValue("a", 1)
	other.takeBackup("monday", "")
	clustertest.RequireFailure(t, "backup tuesday cannot be restored: it needs monday", "backup", "prune", "--dir", c.parent, "--keep", "2")
	c.takeBackup("wednesday", "tuesday", "--trust-base")
	c.requireRestorable("wednesday")

	require.NoError(t, os.Symlink("wednesday", c.parent+"/latest"))
	c.takeBackup("thursday", "latest")
	require.NoError(t, os.Remove(c.parent+"/latest"))
	c.requireRestorable("thursday")
}
