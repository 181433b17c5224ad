# Trades between two busy players timed out without a fault

**Found by** `slotkv bench --zipf 1 --connections 1024` through a router, with its default 2% of trades: 78 `UNAVAILABLE` in 5 s, and a write of 4.3 s with its retries.

**Cause.** A participant holds its tag for a prepare, a decision and a message, which took over 20 ms on the saturated shard. So a tag allowed about 50 trades a second, and the two busiest players had 114.
In a closed loop, most connections then waited for that tag.

**Fix.** The transactions that wait in a router for one tag [run as a group](../../transactions-across-slots.md#busy-tags). Those with a token or a watch still run alone.

**Test.** `TestTransactionsOnTwoBusyTagsDoNotTimeOut` and `TestEachMemberOfAGroupGetsItsOwnOutcome` in `internal/router`, and the simulation's profile `across slots in groups`.
