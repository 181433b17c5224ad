# The change log

## Problem

Restoring the backup of 14:00 removed the damage of 14:03, and a purchase of 14:01 with it. 5,000 players needed 5,000 commands.
[The design](../docs/design/change-log.md) has the result. The options below were compared by reasoning and arithmetic; only the chosen ones were built.

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Bases | Each shard writes its own, 4 GiB at a time. | Cluster-wide backups need a coordinator that survives an hour, and one shard's gap would copy 12 TB. |
| Imported slots | The destination takes a base of them, which uploads moved data once more. | Carrying the base time in `Handoff` would also have to carry gaps that the source finds later. |
| Continuity | Spans that name their predecessor's final timestamp | A sequence number for each slot costs a put for each write. Ownership in segment headers would make every status read all segments. |
| Who writes | The leader asks a stateless follower for each segment. | A follower with a standing assignment needs a lease and a handover. |
| Fencing | None: each object states a fact about a committed log. | Conditional writes are missing in some S3 servers and on NFS. |
| Interval | 5 s: 96 writes a second for 480 shards | 1 s, for a standby, would be 41 million objects a day. The standby should ask the replicas. |
| Idle shards | Overwrite one head. | Empty segments would be 17,280 objects a day for each shard. |
| Restores and imports | Ordinary effects, which gives undo for nothing | A new timeline would need a base at once, and lose the seconds before the fence. |
| Replay | Merge the last change of each key into the base, in windows of 32 MiB. | Applying the log to the cluster writes every overwritten value, and cannot be checked before the first deletion. |

## Figures

All are from one shared machine of 32 cores under other load, with the nodes' data in memory.

**Cost.** One shard on six cores, saturated by `slotkv bench --connections 128 --pipeline 8`, in four alternating runs of 6 s. The throughput varied more between runs than between the two
modes. The archive's share is the CPU time of the writing follower minus that of the other, over that of all three replicas.

| Workload | Off, 1,000 ops/s | On | The archive's share of CPU time |
| --- | --- | --- | --- |
| `purchase`, first version | 106, 67, 76, 91 | 102, 82, 81, 109 | 3.1-4.8% |
| `set` of 256 bytes, first version | 192, 242, 144, 145 | 186, 142, 122, 150 | 12-14% |
| `set`, with reused buffers | 140, 114, 134, 145 | 137, 132, 128, 130 | 8.9-12.6% |

The first version kept its buffers in a `sync.Pool` and grew its output for each segment. S2 is the largest remaining part.

**Restore.** Two shards held 5,000 players of 300 KB. They took 6,000 ops/s with four migrations and a killed leader, and then 8 s of damage. A digest of `DUMP` of every key without expiry was equal after
each restore. One run each:

| Step | Time |
| --- | --- |
| `archive start`, 1.6 GB | 6.6 s |
| Dry run of 5,070 tags | 14 s |
| Restore of those tags, while other players sent 2,000 ops/s with a longest write of 15 ms | 25 s |
| Restore of the whole cluster | 21 s |

The log of that run was about a minute long. A restore of many tags reads most of the log since the bases twice, on the followers. The renewal by size bounds that by the size of the data.

## What failed

- A window of 4 KiB made replays quadratic in the simulation, which runs without a collector and ran out of memory.
- Repeated restores ran out of it again. The guess was Zstandard encoders, which a profile put at 21%; the write buffers of tables were 28%.
- A restore of tags read only the tags' key ranges, and so would have missed that another restore had cleared the slot at that time. The fence is now always read.
- The event log records each change of the catalog, and would have shown a bucket's keys to every user.

## Open

- Small segments are never merged. A day of a quiet shard is 17,280 reads for each of its four replay jobs.
- Bases are full copies. The chunks of incremental backups would save most of a week's eight.
- The progress is an ownership entry, so a salvage of three damaged stores less often finds a peer with the same ownership records.
