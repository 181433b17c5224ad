# The notice of a new leader broke node-redis with useReplicas

**Found by** an independent test of the stock clients. The client never left a paused leader, and after a handover a third of its reads failed.

**Cause.** It accepts only a known leader as the notice's destination, and it closes its connection to the source, which may be a live follower.

**Fix.** Only leaders send the notice, with their own address, and only once the former leader answers no ping. Their maps then omit that node for 10 s. Cost: a paused leader is announced 250 ms later.

**Test.** `TestNodeClients` in `test/clients`, and `TestSilentFormerLeaderLeavesTheMapBeforeItsNotice` in `internal/server`.
