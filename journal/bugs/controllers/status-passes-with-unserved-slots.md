# `status` succeeded while handed-off slots had no owner

**Found by** an independent test of the operator's commands.

**How it showed.** The network between two shards failed after a handoff. `status` exited with 0.

**Cause.** Readiness considered only the shards' leaders.

**Fix.** A handoff that the destination has not confirmed for 1 s fails the status, with a warning that names it.

**Test.** `TestStatusFailsWhileHandedOffSlotsHaveNoOwner`.
