# Retries grew with an outage and kept a shard from electing a leader

**Found by** a run of 240 shards at 1.5 million operations a second. Shards that lost their quorum on starved machines stayed down for minutes.

Each call, abandoned write and prepared part repeated its own message, and their number grew with the outage. The counts below are from the tests, on virtual time.

| Sender | Fix | Before | After | Test |
| --- | --- | --- | --- | --- |
| A router with 1,000 calls and 1,000 abandoned writes, in 1 s | One probe each 40 ms | 17,000 | at most 26, or 1,026 while the node names itself as the leader | `TestDenyingLeaderGetsOnlyProbesUntilItServes` |
| A node with 1,000 steps, in 60 s | The steps take turns | 89,000 | under 12,000 | `TestStepsTakeTurnsWhileTheirShardHasNoQuorum` |

A first version had no exemptions. Denials in one slot then delayed a write to another by 680 ms, and a fence missed its deadline behind the other calls.
Its turns could also all go to one failed replica, or to steps that are never answered.
