package shard

import (
	"slices"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/redis/command"
)

// appliedCatalog is the catalog as of the applied index, with its sections decoded for the request path.
type appliedCatalog struct {
	document        catalog.Catalog
	requiredWatches [][]byte
	isArchiving     bool
	archiveID       string
	isStandby       bool
	functions       *command.FunctionIndex
	// selectsEvent is nil unless notificationFlags is enabled.
	notificationFlags catalog.NotificationFlags
	selectsEvent      func(name string) bool
}

// SetCatalog publishes the shard's catalog. It precedes the SetSlots of the same entry.
func (s *Shard) SetCatalog(document catalog.Catalog) {
	applied := &appliedCatalog{document: document}
	archive := catalog.Archive.DecodeValue(document)
	applied.isArchiving, applied.archiveID = archive.RunID != "", archive.ArchiveID
	applied.isStandby = document.GetStandbyID() != 0
	for _, pattern := range catalog.RequiredWatches.DecodeValue(document) {
		applied.requiredWatches = append(applied.requiredWatches, []byte(pattern))
	}
	if previous := s.catalog.Load(); previous != nil && previous.document.Covers(catalog.Functions.Select(document)) {
		applied.functions = previous.functions // It holds the compiled libraries.
	} else {
		applied.functions = command.NewFunctionIndex(catalog.Functions.DecodeValue(document))
	}
	if applied.notificationFlags = catalog.Notifications.DecodeValue(document); applied.notificationFlags.IsEnabled() {
		applied.selectsEvent = applied.notificationFlags.SelectsEvent
	}
	s.catalog.Store(applied)
	if s.config.OnCatalog != nil {
		s.config.OnCatalog(document)
	}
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
