# Retries grew with an outage and kept a shard from electing a leader

**Found by** a run of 240 shards at 1.5 million operations a second. Shards that lost their quorum on starved machines stayed down for minutes.

**Cause.** Each call and abandoned write repeated its own message, and their number grew with the outage. On virtual time, a router with 1,000 of each sent 17,000 messages in 1 s.

**Fix.** After a leader has denied its leadership, it gets one probe each 40 ms: at most 26 messages, or 1,026 while the node names itself as the leader.
A first version had no exemptions. Denials in one slot then delayed a write to another by 680 ms, and a fence missed its deadline behind the other calls.

**Cost.** Up to 40 ms when a leader serves again without announcing it.

**Test.** `TestDenyingLeaderGetsOnlyProbesUntilItServes`.
