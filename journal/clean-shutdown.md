# A reboot beside a dead machine

## Problem

A rebooted replica has no durability marker, and so needed the positions of all other voters. With one machine dead, an ordinary
reboot of a second stopped every group that they shared, the controllers too. `status` timed out, and the way back was one
`force-recovery --accept-data-loss` for each group, although no disk had lost anything.

## What cannot be proven

Replicas A, B and C stop cleanly, and A's disk is copied. A and C then run without B and commit. C dies, and A gets its copy back.
To A and B this is the same as if nothing had run since the stop. So if A may resume with C alone, that copy must never resume
with B alone. Any two pairs of three share exactly one member: **after a stop, only one pair can be allowed to resume from
what is on the disks.** It does not matter whether A and C used a durability marker, because the copy does not learn of that.

## Options

| Option | Verdict |
| --- | --- |
| A flag in the data directory, removed at the start | The copy has it too, and a stopped node is when operators take copies. |
| The flag, with the inode and change time of the log | Catches `cp`, but not a volume snapshot, nor the old volume after a move to a new one. |
| A file outside the data directory | A snapshot of a stopped virtual machine includes it. Such a snapshot is detected today. |
| A token with every peer, of which any one suffices | The scenario above. |
| A token with one peer, at every clean stop | Safe. But "stop A, B dies, start A" works today by the marker, and would wait for B half of the time. |
| The controllers as the witness | They are a group of three on the same machines. |
| **A token with one peer, only if another voter is absent or stopping** | Chosen. The pair is then the only quorum anyway. |

The cost: a replica that stopped in an incomplete group needs its witness even without a reboot. After a stop of all three without a
reboot, any two used to resume; now only the two lowest addresses do, and they also do after a reboot. Machines fail to return from
reboots far more often than from process restarts, so that is the better side. The other pairs need `trust-disks`.
If a peer dies only after the clean stop of a complete group's member, that member has no proof either.

## Protocol

The token is the process's incarnation. Every probe and report carries one, and a record is redeemed by the first other
incarnation seen at its address, before the answer is sent or used. So any answer of the witness implies the redemption, and
there is no new call. Three details came from looking for counterexamples:

- **Reports redeem too.** Two members that are each other's witness both write before they have a proof. If one loses that write
  and is then proven, its record is usable again. The other has by then redeemed its proof from its report.
- **A request names the record that it replaces,** or a delayed duplicate would restore a redeemed one.
- **A member that stops first records the others unasked,** and tells them. The last one has nobody left to ask.

The first sketch had the witness count shutdowns without being told of them. A copy that was never started then stays valid
after its replica has resumed from an even older one.

With five voters two disks may be outdated, a member's and its witness's, so only groups of three use this. It needs the
cluster version, because an earlier binary would start without redeeming the record.

## Evidence

`TestSimulationWithCleanShutdowns` restores the disks of earlier shutdowns, and checks at each use of a proof that no process has
run Raft since. 20,000 schedules used 20,339 proofs and found nothing. Five removed guards fail it within 101 seeds, and two need scenarios.

## The operator's word

`trust-disks` only makes a waiting replica skip the silent voters. It keeps the vote floor from those that answer, so one old disk
beside a current one still loses nothing that the current one holds. Starting a marker instead would have been shorter and blind.

## Outdated markers

A log that had run on another host, and had truncated the marked segment there, was declared stale on its return; all three
replicas at once stopped the shard. The marker now also holds the term and the last index, and a log beyond either is of
unknown freshness. The opposite fault was found on the way: an outdated marker *proved* any copy that still had its segment.
A proof now needs a log that ends at the marker, or one batch later as after a crash.
