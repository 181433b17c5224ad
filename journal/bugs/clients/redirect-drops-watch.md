# A redirect under WATCH made clients run EXEC unwatched

**Found by** an independent test of the stock clients. A slot moved, or its leader handed over, between `WATCH` and the last read of a purchase. ioredis, redis-py and phpredis then overwrote a deposit.

**Cause.** Only `EXEC` and queued commands were kept from `MOVED`. The libraries follow the redirect of a plain read silently, correct their map, and send `MULTI` to the new leader.

**Fix.** A watching connection gets no `MOVED` for any slot, because ioredis reads the whole map after each, and replaces the connection after one that names the same node.
Plain commands are forwarded, a further `WATCH` is answered with `OK` and marks a conflict, and the rest gets `UNAVAILABLE`.
Closing the connection would not help: by their sources, ioredis and redis-py reconnect and continue without the `WATCH`.
An independent check found three faults in the first version. An abandoned watch kept a busy client forwarded for good, so the number of forwarded commands is bounded.
A large read of another slot never learned the map, so it is redirected while the watched slots stay. A repeated `WATCH` forgot its conflict.
Cost: a copy of each command under `WATCH`, and up to 10 s of `UNAVAILABLE` for commands that cannot be forwarded on a connection with an abandoned watch.

**Test.** `TestWatchingConnectionIsNotRedirected`, `TestRepeatedWatchKeepsItsConflict`, `TestAnotherSlotIsRedirectedWhileTheWatchedOnesStay` (removed in 95bd76b0), `TestForwardingUnderAnAbandonedWatchEnds` (removed in 95bd76b0) and `TestAbandonedWatchStopsSuppressingRedirects` (removed in 95bd76b0) in `internal/server`.
