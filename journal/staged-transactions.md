# Small writes pass large transactions

## Problem

A transaction or script was one log entry of up to 64 MB. Every later write of the shard waited for its replication, its sync and its
apply: 0.4 to 0.9 s on loopback. On a slow link the entries of many large writes also reached the limit of the backlog, whose hold
ended after 450 ms in a `MOVED` to the same leader.

## Options

| Option | Verdict |
| --- | --- |
| Entries that replicas buffer until a last one applies them all | Rejected. The apply of 50 MB still blocks later entries, and restarts, snapshots and the change stream of a migration would each have to reassemble the parts. |
| Commit early only the members of versions that the transaction has allocated | Rejected. It covers `BITOP` and large strings, but not a script that writes 5,000 keys, or `HSET` on an existing hash. |
| Apply in parts, with undo records | Rejected. A range delete has no cheap undo record, and `SCAN` would show keys that are later rolled back. |
| **Store the effects in the slot in parts, commit by one record, and apply the parts** | Chosen. All entries are ordinary effects, so replicas, migrations, snapshots and backups need no change. It replicates the bytes twice. |

The parts are the members of a version with a cleanup record, so the sweeper drops them if the commit never comes. After the commit,
whoever loads the slot finishes it: the next leader, the destination of a migration, a restored cluster or `slotkv export`. They all use the
function that applies the parts in the normal case. The test starts a leader on five prefixes of the entries, around the commit.

The first version let two tags of a slot stage at once, which [lost writes](promise-check-of-staging.md#faults-found).

The threshold is 4 MiB. Below it a bulk load with large commands would pay double, and lose the overlap of execution and replication,
to spare others about 30 ms.

## Limiting what is in flight

Parts alone are not enough: 64 writers with two parts each have 32 MB in flight. The server's semaphore could not be the limit, because its
holder may wait for a locked key, so its wait had a timeout, after which everybody ran. The shard's semaphore is taken at the commit and
released by it, and needs none. A share grows with the queueing delay of commits, so a slow link has one part in flight.

I first let refused requests wait for the server's semaphore without a timeout too. 64 transactions then ran one after another, 40 clients
timed out after 60 s, and the node went on working for them. They get `OOM` after 2 s again.

## Results

Three replicas with `--memory 1GiB` on tmpfs, on a machine with a load average of 10 to 50, one run each. The figure is the slowest `INCR` on another tag.

| Load | Before | After |
| --- | --- | --- |
| One transaction with a `BITOP` of 50 MB | | 5 ms; the transaction takes 0.6 s |
| 64 of them | 466 ms (896 earlier) | 35 ms; 254 ms before [buffers doubled](memory-budget.md#large-buffers) |
| 64 scripts that write 50 MB | 436 ms, 1,043 MiB resident | 90 and 50 ms, at most 905 MiB |
| 64 `SET`s of 1 MB, peer links of 100 Mbit/s | 1,312 ms; 9 `MOVED`, and 2 for the `INCR`; 4.5 s for 55 MB | 93 ms; all OK; 5.2 s for 64 MB |
| The same on links of 2.4 MB/s | 8,108 ms; 39 `MOVED` | 516 ms; all OK |

One part takes 21 ms on the first link and 107 ms on the second, so smaller parts would be needed there for 50 ms.

## Not solved

One stored value is not divided, so `HSET` of a field of 32 MB is still one entry.
