# A planned stop answered forwarded transactions with UNKNOWNOUTCOME

**Found by** an independent check of clients' histories, with `SIGTERM` for a leader under the transactions of redis-py.

**Cause.** `Server.Close` cancelled the calls to the new leader.

**Fix.** It waits for them, for at most their timeout of 1.8 s.

**Test.** `TestStoppingNodeFinishesItsForwardedTransactions` (removed in 95bd76b0) in `internal/server`.
