package command_test

import (
	"testing"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/redis/command"
	"github.com/slotkv/slotkv/internal/redis/command/commandtest"
)

// exportingHost loses all slots directly before a visit.
type exportingHost struct {
	*commandtest.Executor
	owned slot.Set
}

func (h *exportingHost) GetOwnedSlots() slot.Set { return h.owned }

func (h *exportingHost) VisitSlots(*command.Context, slot.ID, func(slot.ID) error, func(slot.ID) bool) error {
	h.owned = slot.Set{}
	return nil
}

func TestKeysOfOneTagFailsIfItsSlotMovesMeanwhile(t *testing.T) {
	executor := commandtest.NewExecutor(t)
	executor.Context.Host = &exportingHost{executor, slot.NewFullSet()}
	executor.Require("keys {a}*", "UNAVAILABLE slot 15495 moved to another shard during KEYS")
	executor.Require("keys {a}*", "[]")
}
