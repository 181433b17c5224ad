package operations

import (
	"archive/zip"
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

func (c backupChain) openBackup(name string) objectstore.Root {
	root, err := objectstore.Open(objectstore.Location{Path: c.parent + "/" + name})
	require.NoError(c.t, err)
	return root
}

func (c backupChain) shiftStartTime(name string, offset time.Duration) {
	manifest, err := archive.ReadManifest(c.t.Context(), c.openBackup(name), name)
	require.NoError(c.t, err)
	manifest.StartedAt = manifest.StartedAt.Add(offset)
	require.NoError(c.t, archive.WriteManifest(c.t.Context(), c.openBackup(name), manifest))
}

func TestPruneAndACompletingBackupNoticeEachOther(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("first", "")
	require.NoError(t, archive.ExpireIncomplete(t.Context(), c.openBackup("first")))
	require.ErrorContains(t, archive.DeleteExpired(t.Context(), c.openBackup("first")), "has completed")
	c.requireRestorable("first")

	_, err := backup.Create(t.Context(), c.cluster.Admin, backup.Options{Directory: c.parent + "/second", OnProgress: runOnce("copying", func() {
		require.NoError(t, archive.ExpireIncomplete(t.Context(), c.openBackup("second")))
	})})
	require.ErrorContains(t, err, "a prune has deleted this backup")
	// The marked backup does not count, because the other prune may be about to delete it.
	c.requirePruned(map[string]backup.State{"first": "kept", "second": "kept"}, "--keep", "1")
}

func TestPruneKeepsABackupUntilItsRestoreHasSucceeded(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("base", "")
	c.takeBackup("good", "base")
	c.takeBackup("present", "")
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := backup.Restore(ctx, c.cluster.Admin, backup.Options{Directory: c.parent + "/good", ReplacesKeys: true, OnProgress: func(progress backup.Progress) {
		if progress.Phase == "clear" {
			interrupt()
		}
	}})
	require.ErrorContains(t, err, "partly restored")
	require.Regexp(t, `good\s.*restoring`, clustertest.RequireSuccess(t, "backup", "prune", "--dir", c.parent, "--keep", "1"))
	c.cluster.RunCLI("restore", "--dir", c.parent+"/good", "--replace")
	c.requirePruned(map[string]backup.State{"base": "deleted", "good": "deleted", "present": "kept"}, "--keep", "1")
}

func TestPruneTakesNoLinkForABackup(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	fixture, err := zip.OpenReader(fixturePath)
	require.NoError(t, err)
	defer fixture.Close()
	firstFormat, err := fs.Sub(fixture, "backup")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(c.parent+"/monday", firstFormat))
	require.NoError(t, os.Symlink("monday", c.parent+"/latest"))

	elsewhere := backupChain{t: t, cluster: c.cluster, parent: t.TempDir()}
	elsewhere.takeBackup("full", "")
	require.NoError(t, os.Symlink(elsewhere.parent+"/full", c.parent+"/link"))
	clustertest.RequireFailure(t, "is a link to a backup", "backup", "--seed", c.cluster.GetSeed(), "--dir", c.parent+"/new", "--base", c.parent+"/link")
	c.takeBackup("new", "")
	c.requirePruned(map[string]backup.State{"latest": "kept", "monday": "kept", "link": "kept", "new": "kept"}, "--keep", "1")
}

func TestPruneContinuesBesideALinkToAnIncrementalBackupElsewhere(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	elsewhere := backupChain{t: t, cluster: c.cluster, parent: t.TempDir()}
	elsewhere.takeBackup("full", "")
	elsewhere.takeBackup("incremental", "full")
	require.NoError(t, os.Symlink(elsewhere.parent+"/incremental", c.parent+"/link"))
	c.takeBackup("old", "")
	c.takeBackup("new", "")
	c.requirePruned(map[string]backup.State{"link": "kept", "old": "deleted", "new": "kept"}, "--keep", "1")

	require.NoError(t, os.Rename(elsewhere.parent+"/full", c.parent+"/moved"))
	clustertest.RequireFailure(t, "it needs full", "backup", "prune", "--dir", c.parent, "--keep", "1")
	require.NoError(t, os.Symlink(c.parent+"/moved", elsewhere.parent+"/full"))
	c.requirePruned(map[string]backup.State{"link": "kept", "moved": "expired", "new": "kept"}, "--keep", "1")
	clustertest.RequireSuccess(t, "backup", "check", "--dir", elsewhere.parent+"/incremental")
}

func TestPruneDeletesNothingBesideADamagedBackup(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("monday", "")
	c.setValue("a", 1)
	c.takeBackup("tuesday", "monday")
	check, prune := []string{"backup", "check", "--dir", c.parent + "/tuesday"}, []string{"backup", "prune", "--dir", c.parent, "--keep", "1"}
	path := c.parent + "/tuesday/manifest.json"
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged := bytes.Replace(original, []byte("monday"), []byte("londay"), 1)
	require.NoError(t, os.WriteFile(path, damaged, 0o600))
	clustertest.RequireFailure(t, "fails its checksum", check...)
	clustertest.RequireFailure(t, "fails its checksum", prune...)

	// The manifests of earlier releases have no checksum.
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`"checksum".*`).ReplaceAll(damaged, nil), 0o600))
	clustertest.RequireFailure(t, "which the manifest does not list", check...)
	clustertest.RequireFailure(t, "it needs londay", prune...)

	require.NoError(t, os.WriteFile(path, original, 0o600))
	packs, err := filepath.Glob(c.parent + "/tuesday/*.pack")
	require.NoError(t, err)
	require.NoError(t, os.Truncate(packs[0], 1))
	clustertest.RequireFailure(t, "nothing was deleted", prune...)
	c.requireRestorable("monday")
}

func TestPruneKeepsTheLatestBackupWhateverItsTime(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("ahead", "")
	c.shiftStartTime("ahead", 30*24*time.Hour)
	c.takeBackup("second", "")
	c.takeBackup("third", "")
	c.takeBackup("behind", "")
	c.shiftStartTime("behind", -30*24*time.Hour)
	c.requirePruned(map[string]backup.State{"ahead": "kept", "second": "deleted", "third": "kept", "behind": "kept"}, "--keep", "1")
}
