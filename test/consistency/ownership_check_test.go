//go:build extended

package consistency

import (
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// ownership bounds the period in which a shard may serve a slot: from the creation of the migration
// that brings the slot until the migration that takes it away is reported complete.
type ownership struct {
	shard      int
	start, end time.Duration
}

func (m migrationRecord) isSuccessful() bool {
	return slices.Contains(m.TerminalStates, string(api.MigrationSucceeded))
}

// listOwnerships follows each slot through h.Migrations, which are sorted by ID.
func (h *history) listOwnerships() map[slot.ID][]ownership {
	ownerships := map[slot.ID][]ownership{}
	for id, shard := range h.InitialOwners {
		periods := []ownership{{shard, 0, noReturn}}
		for _, m := range h.Migrations {
			if m.isSuccessful() && m.Slots.Contains(id) {
				periods[len(periods)-1].end = m.Ended
				periods = append(periods, ownership{m.Destination, m.Created - clockTolerance, noReturn})
			}
		}
		ownerships[id] = periods
	}
	return ownerships
}

// routerShard is the Shard of an operation that a router has answered. Its client cannot tell which shard served it.
const routerShard = -1

// checkMigrations checks that each migration has one result, and only the resulting owner answers.
func checkMigrations(h *history) (v violations) {
	for _, m := range h.Migrations {
		if len(m.TerminalStates) != 1 {
			v.addf("no single result: %+v", m)
		} else if m.IsCancelConfirmed && m.isSuccessful() {
			v.addf("moved after a confirmed cancel: %+v", m)
		}
	}
	isDirect := func(o operation) bool { return o.Outcome == okOutcome && o.Shard != routerShard }
	if !slices.ContainsFunc(h.Operations, isDirect) {
		v.addf("no direct operation among %d shows which shard served it", len(h.Operations))
	}
	ownerships := h.listOwnerships()
	for _, o := range h.Operations {
		if isDirect(o) && !slices.ContainsFunc(ownerships[o.Slot], func(period ownership) bool {
			return period.shard == o.Shard && period.start <= o.Return && o.Call <= period.end
		}) {
			v.addf("served by a shard that is not the owner: %v", o)
		}
	}
	return v
}

// checkListings checks that SCAN and DBSIZE show exactly the keys that reads find, each once and at its owner.
func checkListings(h *history) (v violations) {
	ownerships, expectedShards := h.listOwnerships(), map[string]int{}
	for _, o := range h.Operations {
		key, hasResult := o.Key, o.Observed != "" || len(o.Elements) > 0
		if o.Token != "" {
			key, hasResult = o.Token, hasResult || o.Action == appendAction
		}
		if periods := ownerships[o.Slot]; key != "" && hasResult && o.Outcome == okOutcome {
			expectedShards[key] = periods[len(periods)-1].shard
		}
	}
	for shard, listing := range h.Listings {
		if listing.KeyCount != len(listing.Keys) {
			v.addf("wrong DBSIZE: %d on shard %d, where SCAN returns %d keys", listing.KeyCount, shard, len(listing.Keys))
		}
		for _, key := range listing.Keys {
			if expectedShard, isExpected := expectedShards[key]; !isExpected || expectedShard != shard {
				v.addf("extra key: %s on shard %d", key, shard)
			}
			delete(expectedShards, key)
		}
	}
	for key, shard := range expectedShards {
		v.addf("missing key: %s on shard %d", key, shard)
	}
	return v
}
