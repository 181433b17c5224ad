# Another transaction used up the guard against a relocated one of node-redis

**Found by** the developer of [the guard](announcer-executes-relocated-transaction.md). A watched slot moved, its former leader was paused, the client sent another transaction on that slot, and the purchase overwrote a deposit.

**Cause.** The announcer redirected only the connection's first unwatched transaction on each imported slot.

**Fix.** It redirects each one that it has not redirected before, which it knows by a hash of the commands. The cluster object sends its transaction again after it has read the map, and a relocated one fails.
From 7 s after the notice, when the client has relocated its commands, or after 4,096 transactions, a redirect also ends the guard of its slot.
An independent check found that the first version failed a burst of 6,000 transactions, and those of a node client for 30 s.
Leaving one slot with the former leader would prevent the relocation. It was not tried: by the client's source, that slot and `SCAN` would then wait for the paused node.
Cost: for 7 s after a notice, each such transaction makes the client read the map. One on a node client fails with `MOVED` instead, and so does a pipeline on the slot that is buffered behind a redirect. With 20, 500 and 3,000 transactions per second on one slot, none failed, and the slowest took 36, 117 and 394 ms.
The guard does not cover a watch that has lasted for 10 minutes since the import, nor a watched transaction that equals a redirected one byte for byte.

**Test.** `TestFirstTransactionOnAGainedSlotIsRedirectedAfterANotice` (removed in 63e59472) and `TestLateOrUnrecordedRedirectEndsTheGuardOfItsSlot` (removed in 63e59472) in `internal/server`.
[A restart of the announcer](restarted-announcer-forgets-imports.md) was a separate cause.

**Still open.** The known bugs `equal_transaction_passes_relocation_guard` and `leader_notice_fails_node_client_transaction` show the equal transaction and the cost.
The older watch has no script, because it needs 10 minutes and a script may take 5. The control of the first script, with a wait of 610 s before the pause, shows it.
The client of `test/clients/node/watch.js` overwrote the deposit in three of three runs with that wait, and not with one of 5 s.

**Later.** [The notices were removed](../../leader-notices-removed.md), with their guard and its tests.
