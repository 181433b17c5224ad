# A transaction with SPUBLISH was not forwarded

**Found by** reading the code. It got `MOVED`, for which phpredis throws.

**Cause.** `SPUBLISH` has a handler in the server, which counted as a need for its connection.

**Fix.** It is forwarded from cluster version 4 on. An earlier leader would refuse it.

**Test.** `TestForwardedTransactionPublishes` (removed in 95bd76b0) in `internal/server`.
