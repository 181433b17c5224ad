# Fault injection on real processes

## Problem

The simulation covers the migration protocol, but not Raft recovery, storage, sockets or their wiring. `slotkv chaos`
had to inject the faults of the guarantees into real processes without root privileges, and its checks had to be
shown to fail on real bugs.

## Injecting

| Fault | Options | Choice |
| --- | --- | --- |
| Partition | iptables or network namespaces need root; a switch inside the transport would be test code in the product | proxies on 127.0.0.2, which read the sender from the first HTTP header |
| Lost unsynced writes | truncating the log at its witness trusts the product's own idea of what is synced; buffering writes until a sync makes every kill a power loss | write through, and journal the old bytes until the sync; the injector decides afterwards |
| Clock jump | libfaketime does not reach Go, which reads the vDSO directly | an offset in the one function that feeds expiry, under the `failpoints` tag |

At first migrations took tens of milliseconds and faults came at random times. Injectors now wait for a migration of
their victims and then for a random part of its duration: 498 of 502 faults began during one.

## Keeping Porcupine fast

An operation with an unknown outcome stays concurrent with everything after it, and a run has thousands. They are
resolved before the search. Values are unique, so an unknown write that nobody observed is dropped, and an observed one
ends when its first observer does. A purchase gets its position from the final list of receipts. Each attempt has its
own value, so a redirected write that applied is seen too.

## Planted bugs

One round is 20 s.

| Bug | Result |
| --- | --- |
| The previous epoch's owner keeps serving until Purge | round 1: an acknowledged purchase is lost |
| The destination activates without proof of Handoff | round 1: 34 violations |
| An old disk is trusted | round 1: 36 violations |
| No read quorum | **missed** in 5 rounds; round 1 after the change below |
| Each batch is synced only before the next one | round 2: one stale register |
| `BeginImport` and `BeginExport` ignore the slot's highest epoch | **missed** in about 7 rounds |

**No read quorum.** The miss showed two holes in the harness, not a second defense in the product. All 24 clients soon
waited for the paused leader, so its successor took no recorded write, and nothing could be stale. And the old leader
resumed with writes in its sockets; replies leave in order, so the reads waited behind writes that could never commit.
Clients are now pinned to both sides of a fault, and `stale-leader` stops all writes before it pauses the leader.

**Acknowledgement before fsync.** My first version synced one batch in 61, and then one in 13. The product recognized
the damaged segments and waited for an operator, so the run failed on recovery instead of showing the loss.

**The epoch table.** The bug needs a `BeginImport` that arrives after its own `Discard`, and I know of no effect on
clients that the resulting empty import would have. The simulation catches this mutation, so it is not in the list of
`test/chaos`.

## Runs

No run has found a violation in the product.

| Commit | Runs | Migrations | Faults |
| --- | --- | --- | --- |
| a7f9715 | 3 | 3,498 | 303 |
| ac00b66 | 2 | 3,898 | 502 |
| 6527f22, the first with `stale-leader` | 2 | 2,110 | 201 |
| 0555e87 | 1 | 1,333 | 101 |
| c3f451f | 1 | 1,054 | 100 |
| 5369a81 | 2 | 2,864 | 201 |
| 351ca7e | 2 | 2,228 | 202 |
| 951c912 | 4 | 4,175 | 508 |

These runs kept their data on tmpfs. The first run on ext4 after the Raft log began to use direct I/O failed in the
harness, whose journal read old bytes without alignment.

Four runs of `slotkv chaos --min-faults 126 --rate 1000` ended 4,175 migrations under 508 faults without a violation,
on a shared 32-core Linux machine with the data on tmpfs. A sync there takes microseconds, so their 57 power losses
found only 49 unsynced writes to undo.
