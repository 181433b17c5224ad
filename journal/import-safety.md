# What a live import may lose, and do to its source

Directed tests against Valkey 9.1 and Redis 8.8 found three kinds of fault at e6dd6b0. All came from treating the
importer as an ordinary replica and the destination as an ordinary cluster. The importer had no test that ran without Valkey.

## A half-moved slot

60 of 100 keys had been moved by `MIGRATE` to a new primary. `--finish` succeeded with 40. `CLUSTER SLOTS` omits a primary
without slots and shows no migration, and `MIGRATE` is replicated as `DEL`, so the comparison saw two equal sides.

| Option | Verdict |
| --- | --- |
| Follow the target too, and merge both halves of the slot | Two streams would write one slot with no common order: the `DEL` of one and the `RESTORE` of the other. |
| Read `CLUSTER NODES` of one node | A node lists only its own open slots. |
| Ask every primary, those without slots too | Chosen. Each must have no open slot and claim exactly the slots of the map, and one without slots must have no key. |

The check runs at the start, and before and after the comparison, because deletions do not count as writes during the
pause. It is not periodic: a migration that is reverted needs no new snapshot. Nodes flagged `fail` are not asked, since
every replaced primary stays listed. The cost is one more permission at the source.

## Harm to the source

Read in Valkey's `replication.c`, and in Redis's for the first four rows:

| Mechanism | It uses | Fault | Now |
| --- | --- | --- | --- |
| `WAIT` | replicas with an offset at or above the write's | satisfied alone; the importer then deleted the write after a failover | offset 0 |
| `FAILOVER` | the first replica whose offset equals the primary's | the primary became a replica of port 0 | offset 0, or 1 while the primary's is 0 |
| `min-replicas-to-write` | the time of the last `ACK`, whatever its offset | the importer counted | it [follows a replica](bugs/import/importer-counts-as-replica.md) |
| `SHUTDOWN` | all replicas' offsets | offset 0 would pause writes for `shutdown-timeout` | it disconnects when `INFO` shows the shutdown |
| `CLUSTER SETSLOT` (Valkey) | acknowledgments of all replicas of version 8 or later | the command failed, at e6dd6b0 too | it declares 7.2 after the snapshot |
| A failed snapshot | | a fork every 200 ms | pauses of 0, 2, 6, 14 s, up to 5 minutes |

The first three rows of "Now" looked like the whole fix; the next two are what never acknowledging would have broken.

Rejected by reasoning:

- Acknowledging one byte less than was received. `FAILOVER` is fixed, but `WAIT` is not: its `GETACK` follows the write in the stream.
- Acknowledging what the slowest real replica has. `WAIT 2` then counts one copy twice, and `FAILOVER` still elects the importer.
- `SYNC`, which needs no `ACK`. It gives no offset, so every reconnection would cost a snapshot.
- Always following a replica of the source. Not every shard has one, and its own resynchronization would restart the import.

The version must be 9 for the snapshot, which otherwise cannot hold field expiry. A reply on a replica's link closes it,
so the lower version is sent as `REPLCONF version 7.2.0 ACK 0`, where the last option suppresses the reply.

What remains: if `min-replicas-to-write` is enabled during an import, the importer counts until its next poll, at most half a second. A client that has
never advanced the primary's offset gets it counted by `WAIT`. `FAILOVER` without any real replica waits instead of being refused.

## An unfinished import

It served keys with a TTL of 36 million years, `status` and `verify` passed, and a backup kept the markers and those times.

| Option | Verdict |
| --- | --- |
| Report the markers, and keep serving | Clients still read missing and expired keys, and `--repair` deletes their writes. |
| Refuse only writes | The reads are wrong too. |
| A flag on the importer's connection that passes the fence | State in the server's connection, for one client. |
| A state in the restore record, and `IMPORTSLOT READ` and `WRITE` | Chosen. Migration, failover, `status`, `verify` and `backup` already handle that record. |

Unlike under a restore's fence, the sweeper, scans and spilled commits must work, so `IsRestoring` excludes it. The flush for a
new snapshot keeps the fence. `BEGIN ... FENCED` stops an importer that outlives `import abandon` or `import release`.
The fence has the ID of its `--dir`, so an old directory cannot fence or release another import or a cluster in use. An import
begun by 0.2.0 is adopted if each slot with keys has a marker.

The first version loaded a small source before the next heartbeat, so `status` still passed once. The importer now waits for the report.

`import files` is not fenced: it promises to work beside clients, and its keys are whole and have their true expiry times.

## Later versions and rejected commands

Valkey 9.2 and Redis 8.10 raised their RDB versions to 81 and 15, and were refused though no encoding in use had changed. The
type byte now decides. The version still selects the product, which matters: Valkey's 24 is a set with member expiry, and Redis's a hash.
Neither server was available, so the tests relabel payloads and files.

After a skipped `RENAME`, the destination rejected a valid `LSET` or `XADD`, and no flag got past it. Tracking the affected keys was
rejected, because any multi-key command spreads the difference. With `--skip-unsupported`, a rejected unit is replaced by a no-op at
its position, and the comparison finds the keys. A rejection that concerns the slot, such as a wrong generation, hits the no-op too and stops the import.

That change exposed an older fault: a section that is canceled gets another section's rejection as the cause, and took it for its own.
