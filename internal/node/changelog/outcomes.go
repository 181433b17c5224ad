package changelog

import (
	"context"

	"github.com/slotkv/slotkv/internal/base/objectstore"
	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/node/archive"
	"github.com/slotkv/slotkv/internal/redis/keyspace"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/storage/effects"
)

// addOutcomes returns a visitor that passes each group to visit, with the outcomes of its pending parts filled in.
func addOutcomes(isCommitted map[string]bool, visit func(effects.Group) error) func(effects.Group) error {
	return func(group effects.Group) error {
		var output effects.Builder
		for put := range group.Effects.IterateOperations() {
			id, part, err := keyspace.ParsePendingPart(put)
			if err != nil {
				return err
			}
			if part != nil {
				setOutcome(part, isCommitted, id)
				put.Value = part.Encode()
			}
			output.Append(put)
		}
		for resolved := range output.Effects.IterateGroups() {
			if err := visit(resolved); err != nil {
				return err
			}
		}
		return nil
	}
}

func setOutcome(part *keyspace.PreparedPart, isCommitted map[string]bool, id keyspace.TransactionID) {
	switch commits, isKnown := isCommitted[id.String()]; {
	case commits:
		part.Outcome = keyspace.OutcomeCommit
	case isKnown:
		part.Outcome = keyspace.OutcomeAbort
	}
}

// ReadOpenTransactions returns the transactions that the records of slots within keys describe.
func ReadOpenTransactions(
	ctx context.Context, store objectstore.Store, part api.BackupPart, slots slot.Set, keys keyspace.KeyRange,
) (open api.OpenTransactions, _ error) {
	selection := archive.Selection{Slots: slots, Ranges: map[slot.ID][]keyspace.KeyRange{}}
	for id := range slots.All() {
		selection.Ranges[id] = []keyspace.KeyRange{keys}
	}
	err := ReadPart(ctx, store, part, selection, func(group effects.Group) error { return archive.AddOpenTransactions(&open, group) })
	return open, err
}
