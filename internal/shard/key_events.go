package shard

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slotkv/slotkv/internal/base/catalog"
	"github.com/slotkv/slotkv/internal/base/clock"
	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/redis/outcome"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/shard/keyevents"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// eventLeaseDuration after the last RenewEventLease, a leader stops recording the events that only broadcast tracking needs.
const eventLeaseDuration = 10 * time.Second

// eventLease makes the transactions of a leader term record all events.
type eventLease struct {
	isActive atomic.Bool

	mutex sync.Mutex
	// id is 0 unless each write since some moment has recorded its events.
	id        uint64
	renewedAt time.Time
}

// GetEventBuffer returns the events of the latest entries. It has those that GetNotificationFlags selects, and all during a lease.
func (s *Shard) GetEventBuffer() *keyevents.Buffer { return &s.events }

// GetNotificationFlags accepts nil.
func (s *Shard) GetNotificationFlags() catalog.NotificationFlags {
	if s == nil {
		return ""
	}
	return s.catalog.Load().notificationFlags
}

// RenewEventLease returns once every write that has not committed yet will have its events. A new ID means that earlier ones may have had none.
func (l *Leader) RenewEventLease() (id uint64, _ error) {
	lease := &l.eventLease
	lease.mutex.Lock()
	defer lease.mutex.Unlock()
	lease.renewedAt = time.Now()
	if !lease.isActive.Swap(true) {
		go l.expireEventLease()
	}
	if lease.id == 0 {
		if err := l.WaitForWritesWithoutEvents(l.Context()); err != nil {
			return 0, err
		}
		lease.id = rand.Uint64() | 1
	}
	return lease.id, nil
}

func (l *Leader) expireEventLease() {
	lease := &l.eventLease
	for isActive := true; isActive && l.sleep(eventLeaseDuration/2); {
		lease.mutex.Lock()
		if isActive = time.Since(lease.renewedAt) < eventLeaseDuration; !isActive {
			lease.id = 0
			lease.isActive.Store(false)
		}
		lease.mutex.Unlock()
	}
}

func (l *Leader) recordsAllEvents() bool {
	return l.shard.IsArchiving() || l.eventLease.isActive.Load()
}

// selectEvents precedes each run of a transaction.
func (l *Leader) selectEvents(c *command.Context) {
	if c.RecordsEvents, c.SelectsEvent = l.recordsAllEvents(), nil; !c.RecordsEvents {
		c.SelectsEvent = l.shard.catalog.Load().selectsEvent
		c.RecordsEvents = c.SelectsEvent != nil
	}
}

// bufferEvents follows the apply of an entry with timestamp, which has applied entryEffects.
func (s *Shard) bufferEvents(timestamp hlc.Timestamp, entryEffects effects.Effects) {
	entry := keyevents.Entry{Timestamp: timestamp, Flags: s.GetNotificationFlags()}
	if leader := s.leader.Load(); s.catalog.Load().selectsEvent != nil || leader != nil && leader.eventLease.isActive.Load() {
		for operation := range entryEffects.IterateOperations() {
			if operation.Kind == effects.OperationPut && operation.Slot < slot.Count && keyspace.IsEventKey(operation.Key) {
				entry.Events = append(entry.Events, operation.Value...)
			}
		}
	}
	s.events.AddEntry(entry)
}

// DeleteEventRecords calls keyspace.Transaction.DeleteEventRecord in each slot, if this replica leads.
func (s *Shard) DeleteEventRecords(ctx context.Context) {
	l := s.GetLeader()
	if l == nil {
		return
	}
	sweeper := newSweeper(l, &expiryBacklog{})
	for id := range s.GetOwnedSlots().All() {
		if ctx.Err() != nil || l.hasEnded() {
			break
		} else if !s.store.IsSlotUnused(id) {
			sweeper.request.Slot, sweeper.request.Waits = id, Waits{}
			sweeper.runStep(nil, sweeper.context.DeleteEventRecord)
			sweeper.commitSlice()
		}
	}
}

// SetNotificationFlags changes the parameter for the whole cluster, and returns once every shard has confirmed it.
func (s *Shard) SetNotificationFlags(flags catalog.NotificationFlags) error {
	if err := flags.Validate(); err != nil {
		return command.Errorf("ERR %v", err)
	}
	if s == nil || s.config.Controllers == nil || !s.Supports(clusterversion.Catalog) {
		return command.Errorf("ERR notify-keyspace-events needs a replica of a shard with cluster version %d", clusterversion.Catalog)
	}
	ctx, cancel := context.WithTimeout(context.Background(), functionEditTimeout)
	defer cancel()
	for flags = flags.Normalize(); ; {
		status, err := api.SyncCatalog.CallLeader(ctx, s.config.Controllers, api.Empty{})
		if err == nil && catalog.Notifications.DecodeValue(status.Catalog) != flags {
			status, err = api.ChangeCatalog.CallLeader(ctx, s.config.Controllers, catalog.Notifications.NewChange(status.Catalog, flags))
		}
		if err == nil && len(status.UnconfirmedShards) == 0 {
			return nil
		} else if clock.Sleep(ctx, functionRetryDelay) != nil {
			return outcome.NewUnknown(outcome.NoAnswer).WithDetailf("not all controllers and shards have confirmed notify-keyspace-events; repeat the command")
		}
	}
}
