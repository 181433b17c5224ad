# The migration protocol's structure and its checks

## Problem

A migration spans two Raft groups and a controller, and any of their leaders can fail at any step. The
interleavings that lose data are too rare to meet on real processes, so the decisions had to run in a simulation.

## Decisions

- **The destination decides nothing.** Each message of the source is a log entry of the destination, validated at
  apply. A deposed source leader, a duplicate and a late message then need no handling of their own.
- **The exporter calls a host interface** that starts work and names the event that follows. A list of returned
  actions was the alternative; it would have needed a dispatcher in both the node and the simulation.
- **A position carries cumulative counts.** The source's replicas count transactions at apply, and the stream
  cursor carries the same count. Their difference is the lag on any new leader, and their equality before `Handoff`
  checks the log reader independently. A checksum of the state would need a read before each blind write.
- **`Purge` also removes the outcome**, and skips slots that a later export has handed off but not yet activated.
- **A later epoch discards an earlier import.** The controller readmits a slot on the source's `Abort` alone, so
  `BeginImport` can overtake `Discard`. With several slots, the whole earlier import has to go.
- **Scripts do not count as effects for `Handoff`.** Otherwise a client that sends new `EVAL` bodies would fail
  every hold.

## Divergence

The first idea was to compare the write rate with the snapshot's own rate. It was dropped before measuring: the
snapshot's keys differ in size from the writes, and the destination paces it, so clients would be throttled because
of pacing that is meant to protect them. During the snapshot, capacity is predicted from the import limit and a
coalesced sample of the log, so 80,000 writes/s on one key do not count as 80,000 keys.

Measured on a loaded machine, with 500,000 keys in one slot, 80,000 writes/s and a limit of 50,000 keys/s:

| Policy | Result |
| --- | --- |
| `refuse` | rolled back after 1.6 s, reporting 79,928 and 50,000 writes/s and slot 0 |
| `throttle` | throttle of 42,500 writes/s after 1.6 s; completed after 38 s; hold 5.2 ms; no failed operation |

## What the checks found

The simulation found no bug in the protocol in 10,000 schedules, which by itself says little. Removing 20 guards one
at a time showed two weaknesses of the simulation:

| Mutation | First schedule that failed | Change to the simulation |
| --- | --- | --- |
| The last effect's index is not persisted | none of 5,000: the count check turned the bug into a safe rollback | every rollback must be explained by an injected fault |
| `Purge` deletes slots that are being imported | 3,498 | the controller answers up to 100 ms late, so the next migration overtakes `Purge` |

After both changes, and with more writes that ignore the hold, every mutation failed within the first 130 schedules.
