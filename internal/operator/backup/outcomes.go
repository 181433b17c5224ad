package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/slotkv/slotkv/internal/base/clusterversion"
	"github.com/slotkv/slotkv/internal/base/hlc"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/changelog"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// resolveTransactions gives the parts of the manifest the outcome of each pending part of open.
// open has the decisions of readSlots, and those of the other decider slots are read here.
func (s *session) resolveTransactions(ctx context.Context, open api.OpenTransactions, readSlots slot.Set) error {
	var unreadSlots slot.Set
	for _, pending := range open.PendingParts {
		unreadSlots.Add(pending.DeciderSlot)
	}
	unreadSlots = unreadSlots.Subtract(readSlots)
	decided, err := s.readOpenTransactions(ctx, unreadSlots, keyspace.GetDecisionRange())
	if err != nil {
		return fmt.Errorf("read the outcome of %d transactions across slots from slots %s: %w", len(open.PendingParts), unreadSlots, err)
	}
	committedIDs := slices.Sorted(slices.Values(slices.Concat(open.CommittedIDs, decided.CommittedIDs)))
	for _, pending := range open.PendingParts {
		part := &s.manifest.Parts[slices.IndexFunc(s.manifest.Parts, func(part Part) bool { return part.Slots.Contains(pending.Slot) })]
		if part.IsCommitted == nil {
			part.IsCommitted = map[string]bool{}
		}
		_, part.IsCommitted[pending.TransactionID] = slices.BinarySearch(committedIDs, pending.TransactionID)
	}
	return nil
}

// resolveAllTransactions is resolveTransactions for a caller that has read nothing yet.
func (s *session) resolveAllTransactions(ctx context.Context) error {
	if !s.manifest.ClusterVersion.Supports(clusterversion.CrossSlotTransactions) {
		return nil
	}
	open, err := s.readOpenTransactions(ctx, s.Slots, keyspace.GetPartRange())
	if err != nil {
		return err
	}
	return s.resolveTransactions(ctx, open, slot.Set{})
}

// readOpenTransactions reads the records within keys. slots may be outside the selection.
func (s *session) readOpenTransactions(ctx context.Context, slots slot.Set, keys keyspace.KeyRange) (open api.OpenTransactions, _ error) {
	parts := s.manifest.Parts
	if s.isArchive() && !s.Slots.ContainsAll(slots) {
		_, reader, err := s.openArchiveThrough(ctx, slots)
		if err != nil {
			return open, err
		}
		plan, err := reader.PlanRestore(ctx, hlc.ConvertTime(*s.ToTime), slots)
		if err != nil {
			return open, err
		}
		parts = plan.Parts
	}
	var mutex sync.Mutex
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(defaultLocalConcurrency)
	for _, part := range parts {
		if !part.Slots.Overlaps(slots) {
			continue
		}
		readers.Go(func() error {
			found, err := changelog.ReadOpenTransactions(ctx, s.store, part, part.Slots.Intersect(slots), keys)
			mutex.Lock()
			defer mutex.Unlock()
			open.Add(found)
			return err
		})
	}
	err := readers.Wait()
	return open, err
}
