package changelog

import (
	"context"
	"fmt"
	"path"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
)

const (
	versionDirectory    = "versions"
	versionMarkerFormat = "%d-after-%d"
)

// RecordLogVersion precedes a segment whose changes follow after, and may need version. A base has only the version of its own time.
func RecordLogVersion(ctx context.Context, root objectstore.Root, version clusterversion.Version, after hlc.Timestamp) error {
	if recorded, err := findLogVersion(ctx, root, after+1); err != nil || recorded >= version {
		return err
	}
	return root.Put(ctx, path.Join(versionDirectory, fmt.Sprintf(versionMarkerFormat, version, after)), []byte("\n"))
}

// findLogVersion returns the highest version that the changes up to timestamp may need, or 0.
func findLogVersion(ctx context.Context, root objectstore.Root, timestamp hlc.Timestamp) (highest clusterversion.Version, _ error) {
	names, err := root.OpenSubdirectory(versionDirectory).List(ctx)
	for _, name := range names {
		var version clusterversion.Version
		var after hlc.Timestamp
		if _, err := fmt.Sscanf(name, versionMarkerFormat, &version, &after); err == nil && after < timestamp {
			highest = max(highest, version)
		}
	}
	return highest, err
}
