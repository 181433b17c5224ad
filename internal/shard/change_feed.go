package shard

import (
	"context"

	"github.com/slotkv/slotkv/internal/redis/command"
)

var errStandbyFeed = command.Error("READONLY the cluster is a standby; read the change feed of its primary")

// ChangeFeed reads the changes of the cluster that writes the archive with archiveID. The text of an error is the RESP error.
type ChangeFeed interface {
	ReadChanges(archiveID string, request *command.ChangesRequest) (command.ChangesPage, error)
}

// IsStandby reports whether the catalog marks the cluster as a standby. A switch does that before it promotes the other cluster.
func (s *Shard) IsStandby() bool { return s.catalog.Load().isStandby }

// IsArchiving reports whether the catalog has an archive, so that transactions write their events to the log.
func (s *Shard) IsArchiving() bool { return s.catalog.Load().isArchiving }

// lacksEvents makes a transaction run again if archiving or an event lease has started since it did. The caller holds the slot's mutex.
func (x *execution) lacksEvents(c *command.Context) bool {
	return (!c.RecordsEvents || c.SelectsEvent != nil) && (len(c.ModifiedKeys) > 0 || c.IsSlotFlushed) && x.leader.recordsAllEvents()
}

// WaitForWritesWithoutEvents returns once each transaction that has started before recordsAllEvents is applied, or will run again.
func (l *Leader) WaitForWritesWithoutEvents(ctx context.Context) error {
	for id := range l.shard.GetOwnedSlots().All() {
		if spilled := l.slots[id].findOldestSpilledCommit(); spilled != nil {
			select {
			case <-spilled.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return l.ConfirmAndWait(ctx)
}

// ReadChanges implements command.ChangeFeed.
func (x *execution) ReadChanges(request *command.ChangesRequest) (command.ChangesPage, error) {
	s := x.leader.shard
	applied := s.catalog.Load()
	if x.request != nil {
		return command.ChangesPage{}, errNestedShardCommand
	} else if applied.isStandby {
		return command.ChangesPage{}, errStandbyFeed
	} else if !applied.isArchiving {
		return command.ChangesPage{}, command.Error("ERR the change feed needs the archive; run 'slotkv archive start'")
	}
	x.prepareNetworkWait()
	page, err := s.config.ChangeFeed.ReadChanges(applied.archiveID, request)
	// A cursor beyond a switch would skip the first changes of the new primary.
	if s.IsStandby() {
		return command.ChangesPage{}, errStandbyFeed
	}
	return page, err
}
