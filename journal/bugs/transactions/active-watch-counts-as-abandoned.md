# A watch with many forwarded commands got MOVED, and its transaction ran unwatched

**Found by** an independent check of [the earlier fix](../clients/redirect-drops-watch.md). After a cutover, a purchase of ioredis read 60 prices and then overwrote a deposit.

**Cause.** A node cannot tell an abandoned watch from an active one, so it resumed `MOVED` after 32 forwarded commands or 10 s of errors. It also sent `MOVED` for another slot, and for a repeated `WATCH`.

**Fix.** Those redirects are `ASK`, which leaves the client's map unchanged, and a command after `ASKING` gets no `MOVED` from the next node. A repeated `WATCH` is not redirected.
redis-py drops its watch after `ASK` too, so its watched slot is forwarded without limit. It sends no other slot while it watches, so those still get `MOVED`.
Only phpredis still gets `ASK`, because [it ended the process of ioredis](../clients/ask-ends-ioredis-process.md).
Cost: the promise that `ASK` is never sent has changed. A connection with an abandoned watch pays a second hop until its next `EXEC`, or until something else corrects the client's map.

**Test.** `TestClusterClientsKeepWatchUnderContinuousFaults` in `test/clients`, which failed three of three runs without the fix. In `internal/server`: `TestForwardingUnderAnAbandonedWatchEnds` (removed in 95bd76b0), `TestCommandAfterAskingGetsNoMoved` (removed in 95bd76b0), `TestWatchedSlotOfRedisPyIsNeverRedirected` (removed in 95bd76b0) and `TestRepeatedWatchAfterAnErrorIsNotRedirected` (removed in 95bd76b0).
