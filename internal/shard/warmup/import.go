package warmup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
	"github.com/slotkv/slotkv/internal/rpc/transport"
	"github.com/slotkv/slotkv/internal/storage"
)

const (
	// importTimeout bounds how long a cutover waits. A disk of 3,000 reads a second needs most of it.
	importTimeout = 30 * time.Second
	// maxRoundAge is the time after which the cache may have evicted what a round loaded.
	maxRoundAge = 30 * time.Second
)

// Import loads the recent reads of the slots of Spec from Source, the replicas of its source shard. Early
// rounds take the slots that the snapshot has completed, so that the cutover waits only for the others. It is
// not safe for concurrent use.
type Import struct {
	Store  *storage.Store
	Source *transport.Group
	Spec   *api.MigrationSpec

	// attempted holds the slots of all early rounds.
	attempted slot.Set
	rounds    []round
}

type round struct {
	// warmed is empty if the round left records out.
	warmed    slot.Set
	startedAt time.Time
	// budgetShare is what it used of the budget of the whole import.
	budgetShare float64
}

// LoadCompletedSlots runs an early round for the new slots below firstIncomplete, with their share of the budget.
func (i *Import) LoadCompletedSlots(ctx context.Context, firstIncomplete slot.ID) {
	slots := i.Spec.Slots.Subtract(slot.NewRangeSet(firstIncomplete, slot.Count-1)).Subtract(i.attempted)
	if slots.IsEmpty() {
		return
	}
	next, share := round{startedAt: time.Now()}, float64(slots.Len())/float64(i.Spec.Slots.Len())
	result, err := i.loadSlots(ctx, slots, share)
	if next.budgetShare = share * result.BudgetShare; err == nil && result.BudgetShare < 1 {
		next.warmed = slots
	}
	i.attempted, i.rounds = i.attempted.Union(slots), append(i.listRecentRounds(), next)
}

// LoadRemainingSlots runs the last round, which takes at most importTimeout. After an error it has still loaded
// the part that arrived.
func (i *Import) LoadRemainingSlots(ctx context.Context) (storage.WarmResult, error) {
	slots, share := i.Spec.Slots, 1.0
	for _, early := range i.listRecentRounds() {
		slots, share = slots.Subtract(early.warmed), share-early.budgetShare
	}
	return i.loadSlots(ctx, slots, share)
}

func (i *Import) listRecentRounds() []round {
	return slices.DeleteFunc(slices.Clone(i.rounds), func(r round) bool { return time.Since(r.startedAt) > maxRoundAge })
}

func (i *Import) loadSlots(ctx context.Context, slots slot.Set, budgetShare float64) (storage.WarmResult, error) {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	summary, err := fetchSummary(ctx, pageRequest{Shard: i.Spec.Source, Slots: slots}, 0, func(ctx context.Context, request pageRequest) (summaryPage, error) {
		return readSummaryPage.CallLeader(ctx, i.Source, request)
	})
	return i.Store.Warm(ctx, summary, storage.WarmForHandoff.ScaleBudget(budgetShare)), cmp.Or(err, ctx.Err())
}
