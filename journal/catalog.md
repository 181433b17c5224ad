# The catalog merges by section, and travels with each handoff

Each shard commits the cluster's configuration in its own log, and copies merge by taking the later revision of each section.

## Problem

ioredis, redis-py and phpredis drop a `WATCH` when they reconnect, and seven scripts showed lost updates. Only the slot's owner can refuse
such a transaction, and only if it knows which keys need a watch. That knowledge must not lapse at a cutover, and requests must not need a controller.

## Options

These were decided by counterexample, not by measurement.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Storage | In the slot map: it is a hint that each node receives at its own time, so a new leader could have an older one. | An ownership record in the shard's log. Snapshots, rebuilds and `verify` cover it without new code. |
| Migration | A version in `Activate`, for which the destination waits: the cutover would need a controller. The change stream: its effects are blind, and would overwrite a newer copy. | `Handoff` stores the document and `Activate` merges it. Hence the limit of 64 KiB; large sections must travel before the hold. |
| Versions | One counter: recovered controllers reuse a number that a silent shard holds. A gap at each rebuild, as for epochs: a second recovery skips to the same number. With one version for the document, a change of one section also reverts the others. | A version for each section, at least the Unix time, with ties ordered by value. A wrong clock can only make an unconfirmed change lose. |
| Distribution | A version in each heartbeat: every node would pay for a rare change. | The controllers' leader calls unconfirmed shards, at most 16 a second. After a forced recovery the shard serves with its older copy until that call. |
| Backups | Omit it: a new cluster would serve the restored keys unprotected. Restore it always: undoing a bad release would undo settings too. | A restore sets only the sections that were never set. |
| Enforcement | The declared keys: scripts write others, and declare keys that they only read. `ModifiedKeys`: it includes expirations, so a read-only transaction would get null. Changes alone: a write [has no effect](bugs/transactions/write-without-effect-needs-no-watch.md) if a concurrent client has made it. | A count of guarded writes that expirations skip and rollbacks restore. |

## What failed

The first handler waited 2 s for each silent shard, within the operator's request. The relaying node cancels an attempt after 1 s and doubles that, so with a partitioned
shard one change took over 8 s. A mutant that no schedule caught revealed it. The calls now outlive the request, which is answered after 500 ms.

## Result

All seven scripts pass with a required watch, and four mutants of the simulation fail.
