# A check of list segments, routed pipelines and bulk transfers

All runs used separate processes on one machine, with two shards and a router unless stated. None lost a write or gave a wrong answer.

| Run | Result |
| --- | --- |
| Random commands on lists of up to 45,000 elements, sparse strings of up to 2.7 MB and pending entries, also in transactions and scripts, against Valkey. Then a backup, a restore of all slots and of each tag, and a restart | 17,600 requests, no difference |
| The same from 0.4.0 through a rolling upgrade with migrations, verify and backups, and then under kills, pauses and partitions | 107,000 requests, no difference |
| Routed pipelines of up to 120 reads and writes of values of up to 70 KB, under 19 faults and three migrations | 1.14 million replies, each as predicted |
| Seven chained backups of 300 MB with keys of 70 KB and range deletes, through an upgrade, migrations and killed followers | three were restored, and each matched; no staged table remained |
| The random commands again, for 120 s under 18 faults and 14 migrations | 80,000 requests, no difference |
| Hundreds of scattered edits of lists of 60,000 elements, slow readers beside writes, and a restore to a time | no difference |
| Six rounds of migrations of 100 MB beside a stopped or paused follower, each ending with a killed leader | all values right; no staged table remained |
| Eight functions that try to keep state, and 150 replacements of a library | no state kept; 24,000 calls ran the latest revision |
| First start of one shard on stores of 0.4.0: beside a dead replica, after a crash of all, and beside a peer of 0.4.0 | served within 1.3 s |

## Findings

- [A change of the load refused all writes to a moving slot](bugs/migration/changed-load-refuses-writes.md).
- A shard that is overloaded before a move [lets writes queue for 10 s](client-queue.md), which is a stated limit.
- At the first start, a shard waits if one replica is down and another needs a snapshot. That is intended, but the upgrade steps did not name this case.
- A migration from an upgraded shard to one of version 4 rolls back only after 30 s. Its message names the cause.

## Not tested

Stores that differ, stores of 0.2.0, backups to S3, power losses, and reads from followers.

## Changed tests

These verdicts rest on the changed assertions alone.

| Test | Verdict |
| --- | --- |
| `TestOnlyStoreServesWithoutAComparison` | Its successor also requires the outage beside a silent peer. It is as strict for the new behavior. |
| `TestLargeMultiEntryWriteIsAtomic`, `TestRebuiltListKeepsOrderAndExpiry` | Same assertions, at cluster version 4. Version 5 still rebuilds a list for an edit of a large range or at the limit of segments, which they no longer reach. |
| The exporter's simulation of holds | Its bound of 400 ms now grows with the injected delay, as the product's timeout does. |
