# A transaction that a handover dropped was redirected instead of forwarded

**Found by** an independent test of the stock clients. In 20 transfers of leadership, all 16 phpredis clients threw.

**Cause.** Forwarding was decided from the status of the submission. The commands were gone when an executed transaction turned out not to commit.

**Fix.** The pending reply keeps the commands, and both kinds of refusal take one path.

**Test.** `TestRequestsThatAHandoverDropsAreForwarded` (removed in 95bd76b0) in `internal/server`.
