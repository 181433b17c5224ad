package archiver

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/node/changelog"
)

func createTarget(t *testing.T) catalog.ArchiveTarget {
	target := catalog.ArchiveTarget{Location: objectstore.Location{Path: filepath.Join(t.TempDir(), "archive")}}
	root, err := objectstore.Open(target.Location)
	require.NoError(t, err)
	target.ArchiveID, err = changelog.CreateArchive(t.Context(), root, "cluster")
	require.NoError(t, err)
	return target
}

func TestWriteToTheMountPointOfAnUnmountedDirectoryFails(t *testing.T) {
	target := createTarget(t)
	err := new(locationCache).writeToRoot(t.Context(), target, func(root objectstore.Root) error {
		require.NoError(t, os.Rename(target.Location.Path, target.Location.Path+".unmounted"))
		require.NoError(t, os.Mkdir(target.Location.Path, 0o700))
		require.NoError(t, root.Put(t.Context(), "log/segment", nil))
		return nil
	})
	require.ErrorIs(t, err, changelog.ErrNoArchive)
}

// deadlineRoot counts the requests that have a deadline.
type deadlineRoot struct {
	objectstore.Root
	count int
}

func (r *deadlineRoot) countDeadline(ctx context.Context) error {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		r.count++
	}
	return nil
}

func (r *deadlineRoot) OpenSubdirectory(string) objectstore.Root { return r }

func (r *deadlineRoot) Put(ctx context.Context, _ string, _ []byte) error {
	return r.countDeadline(ctx)
}

func (r *deadlineRoot) Delete(ctx context.Context, _ string) error { return r.countDeadline(ctx) }

func (r *deadlineRoot) List(ctx context.Context) ([]string, error) { return nil, r.countDeadline(ctx) }

func (r *deadlineRoot) Read(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	return nil, r.countDeadline(ctx)
}

func TestEveryRequestToTheArchiveHasATimeout(t *testing.T) {
	opened, err := new(locationCache).openRoot(t.Context(), createTarget(t))
	require.NoError(t, err)
	require.IsType(t, timedRoot{}, opened)
	ctx, recorder := context.Background(), &deadlineRoot{}
	root := timedRoot{recorder}.OpenSubdirectory("log")
	_, _ = root.Read(ctx, "name", 0, 1)
	_, _ = root.List(ctx)
	_, _ = root.Put(ctx, "name", nil), root.Delete(ctx, "name")
	require.Equal(t, 4, recorder.count)
}
