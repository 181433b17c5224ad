package changelog

import (
	"context"
	"fmt"
	"path"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

const (
	versionDirectory    = "versions"
	versionMarkerFormat = "%d-after-%d-on-%d"
)

// RecordLogVersion precedes a segment of shard whose changes follow after, and may need version. A base has only the version of its own time.
func RecordLogVersion(ctx context.Context, root objectstore.Root, shard api.ShardID, version clusterversion.Version, after hlc.Timestamp) error {
	if recorded, err := findLogVersion(ctx, root, map[api.ShardID]hlc.Timestamp{shard: after + 1}); err != nil || recorded >= version {
		return err
	}
	return root.Put(ctx, path.Join(versionDirectory, fmt.Sprintf(versionMarkerFormat, version, after, shard)), []byte("\n"))
}

// findLogVersion returns the highest version that the changes of each shard in ends may need up to its timestamp, or 0.
func findLogVersion(ctx context.Context, root objectstore.Root, ends map[api.ShardID]hlc.Timestamp) (highest clusterversion.Version, _ error) {
	names, err := root.OpenSubdirectory(versionDirectory).List(ctx)
	for _, name := range names {
		var version clusterversion.Version
		var after hlc.Timestamp
		var shard api.ShardID
		if _, err := fmt.Sscanf(name, versionMarkerFormat, &version, &after, &shard); err == nil && after < ends[shard] {
			highest = max(highest, version)
		}
	}
	return highest, err
}
