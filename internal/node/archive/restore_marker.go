package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/objectstore"
)

// RestoreMarkerPrefix starts the name of a file that exists from before a restore deletes keys until it has succeeded.
const RestoreMarkerPrefix = "restoring-"

// ErrRestoring is the result of Expire for a backup that has a restore marker.
var ErrRestoring = errors.New("a restore needs the backup")

// HasRestoreMarker reports whether a running or failed restore needs the backup at root.
func HasRestoreMarker(ctx context.Context, root objectstore.Root) (bool, error) {
	names, err := root.List(ctx)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, RestoreMarkerPrefix) }), err
}

func checkNoRestoreMarker(ctx context.Context, root objectstore.Root) error {
	if hasMarker, err := HasRestoreMarker(ctx, root); err != nil || !hasMarker {
		return err
	}
	return ErrRestoring
}

// CheckNotExpiring fails if Expire has begun on the backup, or if store now holds another backup than expectedID.
// A restore calls it after it has written its marker. Errors name store as location.
func CheckNotExpiring(ctx context.Context, store objectstore.Store, location, expectedID string) error {
	marker, err := readOptional(ctx, store, expiredName)
	if err != nil {
		return err
	}
	manifest, err := ReadManifest(ctx, store, location)
	switch {
	case err != nil:
		return err
	case manifest.ID != expectedID:
		return fmt.Errorf("%s was replaced by another backup", location)
	case marker != nil:
		return fmt.Errorf("a prune has begun to delete %s; if none is running, delete its file %q and repeat the restore", location, expiredName)
	}
	return nil
}
