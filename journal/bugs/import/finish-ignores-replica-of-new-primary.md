# `--finish` ignored a listed replica that followed another primary

**Found by** an independent test of the operator's tools. `--source` named a superseded standalone primary and a replica of its successor, and the import ended with stale data.

**Cause.** Any node with the role of a replica was accepted.

**Fix.** Each must have the primary's replication ID.

**Test.** `TestFinishFailsIfAListedReplicaFollowsAnotherPrimary`.
