package replica

import (
	"context"
	"io"

	"github.com/slotkv/slotkv/internal/raft/core"
)

// GenesisIndex is the index at which RestoreSalvaged accepts an empty state, if the log is complete.
const GenesisIndex = core.GenesisIndex

// SetDamaged sets Status.IsDamaged.
func (r *Replica) SetDamaged() { r.isDamaged.Store(true) }

// GetSalvageBounds returns the indexes at which RestoreSalvaged accepts a state. It fails unless the replica is log-only.
func (r *Replica) GetSalvageBounds() (minIndex, maxIndex uint64, err error) {
	r.runStep(func() { minIndex, maxIndex, err = r.node.GetSalvageBounds() })
	return minIndex, maxIndex, err
}

// RestoreSalvaged ends the log-only state without a leader's snapshot. reader holds the replica's own state at
// index, for StateMachine.Restore.
func (r *Replica) RestoreSalvaged(ctx context.Context, index uint64, isUnverified bool, reader io.Reader) error {
	return r.runOnApplier(ctx, func() (err error) {
		var metadata []byte
		r.runStep(func() { metadata, err = r.node.BeginSalvage(index) })
		if err != nil {
			return err
		}
		return r.restoreStateMachine(metadata, index, false, isUnverified, func() (io.Reader, error) { return reader, nil })
	})
}
