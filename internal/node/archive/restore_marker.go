package archive

import (
	"context"
	"slices"
	"strings"

	"github.com/slotkv/slotkv/internal/base/objectstore"
)

// RestoreMarkerPrefix starts the name of a file that exists from before a restore deletes keys until it has succeeded.
const RestoreMarkerPrefix = "restoring-"

// HasRestoreMarker reports whether a running or failed restore needs the backup at root.
func HasRestoreMarker(ctx context.Context, root objectstore.Root) (bool, error) {
	names, err := root.List(ctx)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, RestoreMarkerPrefix) }), err
}
