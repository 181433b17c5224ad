package shard

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// appliedCatalog is the catalog as of the applied index, with its sections decoded for the request path.
type appliedCatalog struct {
	document                            catalog.Catalog
	requiredWatches, requiredIdentities [][]byte
}

// SetCatalog publishes the shard's catalog. It precedes the SetSlots of the same entry.
func (s *Shard) SetCatalog(document catalog.Catalog) {
	applied := &appliedCatalog{document: document}
	for _, pattern := range catalog.RequiredWatches.DecodeValue(document) {
		applied.requiredWatches = append(applied.requiredWatches, []byte(pattern))
	}
	for _, pattern := range catalog.RequiredIdentities.DecodeValue(document) {
		applied.requiredIdentities = append(applied.requiredIdentities, []byte(pattern))
	}
	s.catalog.Store(applied)
}

// GetCatalog returns the catalog that this replica enforces. It covers the one at the applied index.
func (s *Shard) GetCatalog() catalog.Catalog { return s.catalog.Load().document }

// CountUnwatchedWrites returns the number of transactions that this replica has refused for lack of a required watch.
func (s *Shard) CountUnwatchedWrites() int64 { return s.unwatchedWriteCount.Load() }

// RequiresWatch implements command.Host.
func (x *execution) RequiresWatch(key []byte) bool {
	patterns := x.leader.shard.catalog.Load().requiredWatches
	return slices.ContainsFunc(patterns, func(pattern []byte) bool { return command.MatchGlob(pattern, key) })
}

// RequiresWatch implements command.Host. A follower leaves every write to the leader.
func (*followerRead) RequiresWatch([]byte) bool { return false }

// ListIdentityPatterns implements command.Host.
func (x *execution) ListIdentityPatterns() [][]byte {
	return x.leader.shard.catalog.Load().requiredIdentities
}

// ListIdentityPatterns implements command.Host.
func (*followerRead) ListIdentityPatterns() [][]byte { return nil }
