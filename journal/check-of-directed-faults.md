# An independent check of the directed faults

Thirteen faults of e6dd6b0 had been reported as fixed. This check, which wrote none of the fixes, repeated their reproductions
at d4c40e6, looked for variants, read the scheduler, and chose ten more guards for the simulation.

## Faults found

None is a variant of the thirteen. Each fix has a test that fails without it.

| Fault | How it was found | Fix |
| --- | --- | --- |
| A cancelled export released the hold of the next export of its slot. A write then followed the Handoff, and the leader panicked. | seed 178 of the simulation at d4c40e6 | c9e457c: one export at a time may change a slot's gate |
| 2,500 blocked clients with further input stopped every command on a key, for good, on a node of 64 MiB. Each kept 16 KiB beyond the budget, which paused the scheduler, and only a push could free it. Their disconnects went unnoticed. | asking who can hold memory during a pause | 08b1ef3: 256 bytes under pressure, and `POLLRDHUP` |
| A connection that was reset behind an incomplete request kept its descriptor and memory for good. `TCP_INQ` reports an end of file, but no reset. | 21 of 1,559 connections of the random client below; 10 of 4,011 at e6dd6b0 | 147da68: after `EPOLLERR` or `EPOLLHUP`, read until a read fails |

For the first, a check of the holder in `shard` was the alternative. It would have changed every caller of a hold, and waiting for
the earlier export costs only one attempt of the cutover. Reading the scheduler had found neither a lost wakeup nor the leak.

Two tests were at fault themselves: one expected `AUTH` to be the slowest command of a pipeline, and one read a connection's
state without its lock. `TestConcurrentLargeTransactionsAllCommit` failed 10 of 60 runs on a busy machine for a real reason:
requests that wait for a claim could keep three quarters of the budget.

## Reproductions

All pass, with the four variants of the discarded table and both of the watch. The rolling upgrade passed four of five runs. The other
ended in its setup, where a transfer of leadership did not succeed within 30 s. Its logs were not kept, and the cause is unknown.

Four of the importer's need another probe, rightly: they waited for an acknowledged offset, which the fix keeps at 0, or read keys
that are now fenced. Their verdicts are computed as before.

## Variants that found nothing

| Subject | Test on a running cluster |
| --- | --- |
| Readers without a tag's lock | 12,300 replies of `RANDOMKEY`, `DBSIZE`, `KEYS`, `SCAN` with and without `TYPE`, `COUNTKEYSINSLOT` and `GETKEYSINSLOT`, beside scripts, spilled transactions, large strings and restores of a tag |
| State that outlives its term or slot | `WATCH`, tracking and `BLPOP` across paused followers, a transfer and back, a migration and back, spilled and multi-entry writes, `RENAME`, `FLUSHALL` and both restores |
| Damage | after migrations, restores and rebuilds: 28 cut or flipped MANIFESTs on the next leader, and 17 flipped bits in the tables of two or three replicas; 15,000 keys were compared each time |
| Lua | 12,000 results against Valkey. 58 differ in the last bit, 53 of them of `log10` and the hyperbolic functions; in the one that was checked, Valkey's is the inexact one. 2 of 1,500 tables with holes have another valid length. |
| Backups | 25 backups with reused names, `--trust-base` and 12 prunes; all 23 restores of kept ones were exact |
| Importer | a slot that opens, or moves to an old or a new primary, during the import: `--finish` and `--repair` refuse |
| Scheduler | 9,550 plain and 2,060 TLS connections after 147da68, with split pipelines, values of 2 MB, blocking commands, half-closes and resets: every reply in order, and nothing left |

## Clean stops

| Without a reboot | e6dd6b0 | Now |
| --- | --- | --- |
| All three get SIGTERM together | any two resume | only the two lowest addresses |
| All three get it in turn | any two | only the last two |
| A is killed, B stops cleanly, C is killed, A and B start | they resume | B waits for C |
| Restarts of B, C or both while A is dead | they resume | they resume |

So a running majority can wait where it did not. The argument of [clean-shutdown.md](clean-shutdown.md) holds: a proof that outlasts
a reboot excludes the other pairs. `status` named the witness, and `trust-disks` resumed the shard, in all four cases that tried them.

## Loosened tests

Four of the six have their earlier checks and pass; the forwarding tests of `server` keep the long timeout of 038e60a. The discarded error must
now be nil, or errno 0 on tmpfs. For the incremental backup, the bound on copied data fell to 1,000 bytes, which is far stricter.
The bound on the total, 1/100 of the uncompressed records, is looser than the original, which the index alone exceeds.

811ae70 removed no check. a73c8ff had removed two without a direct replacement: that writes wait for a backlog of effects, and
that a pipeline is answered in small batches under memory pressure. c8c5212 adds both, and each fails without its condition.

## Ten more guards

The simulation caught six within the 200 default schedules. No guard was redundant. 2ce6998 adds all as mutants.

| Removed guard | First try | Profile that closes the gap |
| --- | --- | --- |
| a redirected slot refuses the rest of the pipeline | seed 2 | |
| a checkpoint's records are immutable | seed 2 | |
| a write checks the gate when it commits | seed 6 | |
| a dirty range delete hides the disk's records | seed 13 | |
| new input clears a follower's read barrier | seed 35 | |
| a handoff notifies watches | seed 36 | |
| `EXEC` locks the watched keys | survived | `write skew`: two clients watch each other's counter; 45 of 80 schedules |
| a read after a failed batch is not confirmed | survived | `lost entries`: followers confirm reads and die with unwritten entries; 2 of 80 |
| a Handoff holds reads | survived | `handoff`: the destination asks a follower while the leader pauses; 32 of 80 |
| a cancelled activity of an export has no events | survived | `cancel`: pauses in the export; first at seed 28 |

Three survivors first looked caught, at seed 178: that was the real fault above. A mutant therefore needs its own symptom.
Random pauses alone did not catch the held reads, because the destination asks the source's leader first. It took a cut link.
