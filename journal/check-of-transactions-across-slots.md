# An independent check of transactions across slots

The check ran the unchanged programs as processes, in a network namespace on one loaded machine, from 2fd80be0 to b4d2face. No fault lost or split a trade.
Directed tests found nine bugs. Each is fixed, and its reproduction passes.

## Under faults

Three shards and two routers served trades of coins and unique items, with scripts, `WATCH` and `ONCE`. Each trade also appended its ID to a list of each player.
Those lists order the writes, so the checker could look for a cycle among writes, reads and real time. Each run ended by adding a stale read, which it had to reject.
Other clients created and deleted the only keys of their slots, sent pipelines on private counters, and disconnected before their replies.

| | Amount |
| --- | --- |
| Committed trades | about 160,000 in nine runs of 40 to 150 s |
| Nodes | leaders killed, paused, wiped and cut off from routers or peers; whole shards killed and paused |
| Routers | killed, paused for up to 12 s, and restarted by `SIGUSR2` |
| Migrations | continuous, of the players' slots, with about 70 cancels |
| Copies, each checked for coins, items and its time | over 100 restores of backups, times and tags; over 50 exports in Valkey; five promotions of a standby |
| Change feed | every trade once, whole and in order, also with `SLOTS`, small `COUNT`s and resumed IDs |

Two of the runs put 18 players in each of two slots, beside writes of 5 to 9 MB.

## Bugs found

| Bug | Trigger |
| --- | --- |
| A request saw a key alive, and one with a later expiry gone. | A shard that pauses for 100 ms, or equal expiry times without a fault (7 of 150) |
| `EXEC` returned a script's error where only null was possible. | Contention on a watched key (1% of 9,000; none in one slot) |
| The messages of one `EXEC` were reordered. | Scripts that publish in alternating slots |
| The feed lacked half of a trade. | A part that was prepared before `archive start` |
| The retry of a committed trade under `ONCE` got `OOM`. | A full disk on a participant |
| A retry under a wrapping `ONCE` applied again. | A TTL of 1 s in a participant, and a decision that takes 1.1 s |
| A restore failed, because a participant waited for a decider that the restore had fenced. | A router that dies during the restore |
| A blocked client got a committed element after 4.9 s. | A router that stops after the decision |
| `restore --tags-file` [never finished](bugs/backup/tags-of-one-slot-livelock.md). | Several large tags in one slot |

Two limits remain. A transaction that reads a whole hash in which 1,000 fields expire each second gets `UNAVAILABLE`, which follows from the first fix; 50 a second pass.
A standby of one shard copied only 30% of real time under values of 5 to 9 MB, and the cause was not examined.

## Without a find

- 12,000 random transactions of all data types gave the same replies across slots as under one hash tag, apart from which of several errors was named.
- Selective exports and restores of a part whose router was paused before or after the decision, and the trades that `--dry-run` names
- `standby switch` under trades, a rolling upgrade from 0.4.0, and a restart of all nodes without controllers
- Users' rules on keys, commands and channels; `SIGUSR2` inside `MULTI` and under `WATCH`
- Blocked and tracking clients through migrations and leader transfers (11,000 rounds)
- ioredis, node-redis with its cache, redis-py and phpredis
- 2,000 buyers of one listing, who were all answered in 0.3 s

Skewed clocks, power loss, live imports and `force-recovery` were not tested.

## Changed tests

| Change | Verdict |
| --- | --- |
| Three expectations of `CROSSSLOT` in the router's tests | Right: those requests now succeed, and `RENAME` and `COPY` still check the error. |
| The simulation skips the history of a split group in a backup without a cut, and leaves a write in doubt unordered against its other slot. | Right: neither is promised, and the older profiles are unaffected. |
| The mutant "a follower ignores the locks of prepared parts" was removed. | As strict: `TestFollowerLeavesTheTagsOfAPreparedPartToTheLeader` fails with that mutation. |
| `TestEveryBuyerOfOneListingIsAnswered` went from 2,000 buyers to 200, and lost the case with each buyer's own token. | Weaker. That case is restored. No test has 2,000 buyers, who pass on real processes. |
