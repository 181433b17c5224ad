package shard

import "github.com/slotkv/slotkv/internal/redis/command"

// checkFence admits a request to a slot that a restore, a live import or a standby has fenced.
func (x *execution) checkFence(c *command.Context) error {
	r, isStandby := x.request, c.IsStandby()
	c.IsExpirySuspended = isStandby || c.IsImporting()
	if r.AccessesWholeSlot {
		return nil
	}
	// Only the primary's effects change a standby, and its slots reach each cut at different times.
	if isStandby && !r.IsWrite && r.Step == nil {
		x.isStandbyRead, x.txn.IsReadOnly = true, true
	}
	switch {
	case r.runsDuringRestore:
		return nil
	case r.Step != nil && r.Step.Kind.UsesOnlyDecisions() && !isStandby:
		return nil // The fence of a participant waits for its part, and so for this step.
	case x.isStandbyRead:
		return c.CheckReadFence()
	}
	return c.CheckFence(r.IsImporter)
}
