# After a migration, a leader notice made node-redis commit without its WATCH

**Found by** reading [the earlier fix](leader-notice-drops-watch.md), and shown on a real cluster. A watched slot moved, its former leader was paused, and the purchase overwrote a deposit.

**Cause.** node-redis sends the transaction to the announcer, which was assumed not to own the slot.

**Fix.** For 30 s after a notice, the first unwatched transaction of node-redis on each slot that the shard has imported in the last 10 minutes gets `MOVED` to the same node. A relocated one fails, and any other is sent again.
This does not cover an older watch, or another transaction of the same client on that slot just before the relocation. By the client's source, no notice removes a node without relocating its commands.

**Test.** `TestFirstTransactionOnAGainedSlotIsRedirectedAfterANotice` (removed in 63e59472) in `internal/server`.

[A later fix](relocated-transaction-passes-guard.md) covers the second case.
