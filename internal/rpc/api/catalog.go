package api

import (
	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/rpc/transport"
)

// CatalogStatus is the controllers' catalog, and how far it has spread.
type CatalogStatus struct {
	Catalog catalog.Catalog `json:"catalog"`
	// UnconfirmedShards maps each shard that may not have committed Catalog to the reason.
	UnconfirmedShards map[ShardID]string `json:"unconfirmed_shards,omitempty"`
}

// MergeCatalogRequest is the controllers' catalog for one shard.
type MergeCatalogRequest struct {
	Shard   ShardID         `json:"shard"`
	Catalog catalog.Catalog `json:"catalog"`
}

const (
	// SyncCatalog is served by the controller's leader, which starts an exchange with the unconfirmed shards and waits briefly.
	SyncCatalog = transport.Method[Empty, CatalogStatus]("catalog.sync")
	// ChangeCatalog is served by the controller's leader. It commits the change and then acts as SyncCatalog.
	ChangeCatalog = transport.Method[catalog.Change, CatalogStatus]("catalog.change")
	// MergeShardCatalog is served by a shard's leader. It returns the catalog that the shard has then committed.
	MergeShardCatalog = transport.Method[MergeCatalogRequest, catalog.Catalog]("shard.merge_catalog")
)
