package operations

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/operator/backup"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/testutil/clustertest"
)

// interceptedRoot calls beforePut before each write.
type interceptedRoot struct {
	objectstore.Root
	beforePut func()
}

func (r interceptedRoot) Put(ctx context.Context, name string, data []byte) error {
	r.beforePut()
	return r.Root.Put(ctx, name, data)
}

// runAtPhaseStart is runOnce for a phase that may transfer no records.
func runAtPhaseStart(phase string, action func()) func(backup.Progress) {
	once := sync.OnceFunc(action)
	return func(progress backup.Progress) {
		if progress.Phase == phase {
			once()
		}
	}
}

func (c backupChain) interruptRestore(name string) {
	ctx, interrupt := context.WithCancel(c.t.Context())
	defer interrupt()
	_, err := backup.Restore(ctx, c.cluster.Admin, backup.Options{Directory: c.parent + "/" + name, ReplacesKeys: true, OnProgress: runAtPhaseStart("clear", interrupt)})
	require.ErrorContains(c.t, err, "partly restored")
}

func (c backupChain) hasRestoreMarker(name string) bool {
	hasMarker, err := archive.HasRestoreMarker(c.t.Context(), c.openBackup(name))
	assert.NoError(c.t, err)
	return hasMarker
}

func TestRunningPruneAndARestoreNoticeEachOther(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("good", "")
	err := archive.Expire(t.Context(), interceptedRoot{c.openBackup("good"), func() { c.interruptRestore("good") }})
	require.ErrorContains(t, err, "a restore needs the backup")

	clustertest.RequireFailure(t, "a prune has begun to delete", "restore", "--seed", c.cluster.GetSeed(), "--dir", c.parent+"/good", "--replace")
	require.NoError(t, os.Remove(c.parent+"/good/expired"))
	// A prune that finds the restore's marker in time writes nothing.
	require.ErrorContains(t, archive.Expire(t.Context(), c.openBackup("good")), "a restore needs the backup")
	c.cluster.RunCLI("restore", "--dir", c.parent+"/good", "--replace")
}

func TestFailedRepetitionKeepsTheRestoreMarker(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("good", "")
	c.interruptRestore("good")
	_, err := backup.Restore(t.Context(), c.cluster.Admin, backup.Options{Directory: c.parent + "/good", ReplacesKeys: true, OnProgress: runAtPhaseStart("checking", func() {
		assert.NoError(t, os.Truncate(c.parent+"/good/manifest.json", 1))
	})})
	require.ErrorContains(t, err, "manifest.json is invalid")
	require.True(t, c.hasRestoreMarker("good"))
}

func TestRestoreWritesItsMarkerBeforeItFences(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("good", "")
	hadMarker := false
	_, err := backup.Restore(t.Context(), c.cluster.Admin, backup.Options{Directory: c.parent + "/good", ReplacesKeys: true, OnProgress: runAtPhaseStart("fence", func() {
		hadMarker = c.hasRestoreMarker("good")
	})})
	require.NoError(t, err)
	require.True(t, hadMarker)
}

func TestRestoreIgnoresARepointedLink(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.setValue("a", 1)
	c.takeBackup("first", "")
	c.setValue("a", 2)
	c.takeBackup("second", "")
	for _, parent := range []string{c.parent, t.TempDir()} {
		link := filepath.Join(parent, "latest")
		require.NoError(t, os.Symlink(c.parent+"/first", link))
		_, err := backup.Restore(t.Context(), c.cluster.Admin, backup.Options{Directory: link, ReplacesKeys: true, Reloads: true, OnProgress: runAtPhaseStart("fence", func() {
			assert.NoError(t, os.Remove(link))
			assert.NoError(t, os.Symlink(c.parent+"/second", link))
		})})
		require.NoError(t, err)
		require.False(t, c.hasRestoreMarker("first"))
	}
}

func TestRestoreIgnoresRepointedLinksToAnIncrementalBackup(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("base", "")
	c.setValue("a", 1)
	c.takeBackup("good", "base")
	client := c.cluster.NewClient()
	expected := client.Get(t.Context(), "a").Val()
	restoreThroughLink := func(link, target, directory string) {
		c.setValue("a", 2)
		require.NoError(t, os.Symlink(target, link))
		options := backup.Options{Directory: directory, ReplacesKeys: true, OnProgress: runAtPhaseStart("fence", func() {
			assert.NoError(t, os.Remove(link))
			assert.NoError(t, os.Symlink(t.TempDir(), link))
		})}
		_, err := backup.Restore(t.Context(), c.cluster.Admin, options)
		require.NoError(t, err)
		require.Equal(t, expected, client.Get(t.Context(), "a").Val())
	}
	parentLink := filepath.Join(t.TempDir(), "current")
	restoreThroughLink(parentLink, c.parent, parentLink+"/good")
	require.False(t, c.hasRestoreMarker("good"))

	// The base is now only beside the link.
	moved := filepath.Join(t.TempDir(), "good")
	require.NoError(t, os.Rename(c.parent+"/good", moved))
	restoreThroughLink(c.parent+"/good", moved, c.parent+"/good")
}

func TestRestoreWithoutItsMarkerDeletesNoKey(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("good", "")
	c.interruptRestore("good")
	markers, err := filepath.Glob(c.parent + "/good/" + archive.RestoreMarkerPrefix + "*")
	require.NoError(t, err)
	require.Len(t, markers, 1)
	arguments := []string{"restore", "--seed", c.cluster.GetSeed(), "--dir", c.parent + "/good", "--replace"}
	clustertest.RequireSuccess(t, arguments...)
	// Unlike permissions, a directory with the marker's name also fails a write by root.
	require.NoError(t, os.MkdirAll(markers[0]+"/child", 0o700))

	client := c.cluster.NewClient()
	c.setValue("later", 0)
	clustertest.RequireFailure(t, "--without-marker", arguments...)
	require.EqualValues(t, 3, client.DBSize(t.Context()).Val())
	clustertest.RequireSuccess(t, append(arguments, "--without-marker")...)
	require.EqualValues(t, 2, client.DBSize(t.Context()).Val())
	require.NoError(t, client.FlushAll(t.Context()).Err())
	clustertest.RequireFailure(t, "--without-marker", arguments...)
	clustertest.RequireSuccess(t, append(arguments, "--without-marker")...)
	require.EqualValues(t, 2, client.DBSize(t.Context()).Val())
}

func TestRestoreWithoutItsMarkerKeepsKeysFencedForAnotherBackup(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("good", "")
	c.interruptRestore("good")
	markers, err := filepath.Glob(c.parent + "/good/" + archive.RestoreMarkerPrefix + "*")
	require.NoError(t, err)
	require.Len(t, markers, 1)
	require.NoError(t, os.Remove(markers[0]))
	require.NoError(t, os.MkdirAll(markers[0]+"/child", 0o700))
	arguments := []string{"restore", "--seed", c.cluster.GetSeed(), "--dir", c.parent + "/good", "--replace"}
	clustertest.RequireFailure(t, "--without-marker", arguments...)
	clustertest.RequireSuccess(t, append(arguments, "--without-marker")...)

	c.setValue("later", 0)
	const otherRestoreID = 1
	_, err = backup.RunStep(t.Context(), c.cluster.Admin, api.RestoreStepFence, otherRestoreID, backup.Options{ReplacesKeys: true})
	require.NoError(t, err)
	clustertest.RequireFailure(t, "--without-marker", arguments...)
	_, err = backup.RunStep(t.Context(), c.cluster.Admin, api.RestoreStepCancel, otherRestoreID, backup.Options{})
	require.NoError(t, err)
	require.EqualValues(t, 3, c.cluster.NewClient().DBSize(t.Context()).Val())
}

// The marker of a prune is empty too, so a full disk that accepts one accepts both.
func TestRestoreMarkerNeedsNoDiskBlock(t *testing.T) {
	t.Parallel()
	c := startBackupChain(t, t.TempDir())
	c.takeBackup("good", "")
	c.interruptRestore("good")
	markers, err := filepath.Glob(c.parent + "/good/" + archive.RestoreMarkerPrefix + "*")
	require.NoError(t, err)
	require.Len(t, markers, 1)
	content, err := os.ReadFile(markers[0])
	require.NoError(t, err)
	require.Empty(t, content)
}

func TestDryRunFailsIfTheRestoreCannotWriteItsMarker(t *testing.T) {
	t.Parallel()
	c, bucket, ctx := clustertest.Start(t, clustertest.Options{}), startMockS3(t), t.Context()
	require.NoError(t, c.NewClient().Set(ctx, "key", "value", 0).Err())
	options := backup.Options{Directory: "s3://bucket/backup", S3: bucket.options, ReplacesKeys: true}
	_, err := backup.Create(ctx, c.Admin, options)
	require.NoError(t, err)
	bucket.interceptor.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			writeS3Error(w, http.StatusForbidden, "AccessDenied")
		}
		return r.Method == http.MethodPut
	}))
	for _, options.IsDryRun = range []bool{true, false} {
		for _, options.IsMarkerOptional = range []bool{false, true} {
			_, slotsErr := backup.Restore(ctx, c.Admin, options)
			_, tagsErr := backup.RestoreTags(ctx, c.Admin, [][]byte{[]byte("key")}, options)
			for _, err := range []error{slotsErr, tagsErr} {
				if options.IsMarkerOptional {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, "--without-marker")
				}
			}
			_, err = backup.RestoreTag(ctx, c.Admin, "key", options)
			require.NoError(t, err)
		}
	}
}
