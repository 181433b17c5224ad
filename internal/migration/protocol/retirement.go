package protocol

import (
	"fmt"
	"math"

	"github.com/slotkv/slotkv/internal/base/slot"
	"github.com/slotkv/slotkv/internal/rpc/api"
)

// retiredEpoch is the highest epoch of every slot of a retired shard. It fences all migrations.
const retiredEpoch api.Epoch = math.MaxUint64

// IsRetired reports whether the shard holds no slots and can never receive any.
func (s *State) IsRetired() bool { return s.highestEpochs[0] == retiredEpoch }

// retireShard is the proof that the replicas of a removed shard need before they delete their data.
func (s *State) retireShard() error {
	held := s.owned.Union(s.GetImportingSlots()).Union(s.findUnpurgedSlots(0))
	if !held.IsEmpty() {
		return fmt.Errorf("the shard holds the data of slots %s", held)
	}
	s.raiseEpochs(&Entry{Spec: &api.MigrationSpec{ID: retiredEpoch, Slots: slot.NewFullSet()}})
	return nil
}

// ListImports returns the specifications of the live imports in any order.
func (s *State) ListImports() (specs []api.MigrationSpec) {
	for _, record := range s.imports {
		specs = append(specs, *record.Spec)
	}
	return specs
}
