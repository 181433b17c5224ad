package driver

import (
	"cmp"
	"context"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/migration/protocol"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// serveMergeCatalog needs no confirmed leadership: what it returns is committed, so every later leader has it.
func (d *Driver) serveMergeCatalog(ctx context.Context, request api.MergeCatalogRequest) (catalog.Catalog, error) {
	_, err := d.getLeader()
	err = cmp.Or(d.checkShard(request.Shard), err)
	switch {
	case err != nil, d.shard.GetCatalog().Covers(request.Catalog):
	case !d.shard.Supports(clusterversion.Catalog):
		err = transport.Errorf(api.CodeRefused, "the catalog needs cluster version %d; upgrade all replicas of the shard",
			clusterversion.Catalog)
	default:
		_, err = d.commitEntry(ctx, &protocol.Entry{Kind: protocol.KindMergeCatalog, Catalog: request.Catalog})
	}
	return d.shard.GetCatalog(), err
}
