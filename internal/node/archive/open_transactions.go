package archive

import (
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// AddOpenTransactions adds the pending parts and the commit decisions among the puts of group to open.
func AddOpenTransactions(open *api.OpenTransactions, group effects.Group) error {
	if group.Slot >= slot.Count {
		return nil
	}
	for put := range group.Effects.IterateOperations() {
		id, part, err := keyspace.ParsePendingPart(put)
		if err != nil {
			return err
		} else if part != nil {
			open.PendingParts = append(open.PendingParts, api.PendingPart{TransactionID: id.String(), Slot: put.Slot, DeciderSlot: id.GetDeciderSlot()})
		}
		id, decision, err := keyspace.ParseCommit(put)
		if err != nil {
			return err
		} else if decision != nil {
			open.CommittedIDs = append(open.CommittedIDs, id.String())
		}
	}
	return nil
}
