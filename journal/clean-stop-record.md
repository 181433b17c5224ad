# A record of a clean stop

## Problem

With one replica down, a clean reboot of another stopped the shard until `trust-disks`. During a zone's outage that concerns every shard of a rebooted
machine, and every restart of a container. Release 0.3.0 had a token at one peer ([clean-shutdown](clean-shutdown.md)). It was removed, because `trust-disks`
started a disk without that peer, and a copy could then use the token.

## What is impossible

A stops and its disk is copied. A start by the record hears the controllers and B. A start by the durability marker, or by `trust-disks`, may hear only C.
If the two sets share nobody, neither learns of the other, and the later one votes with an old disk. Controllers that are restored in between count as nobody.
So **every safe record makes some start wait that worked before.** The design only chooses which.

## Options

`spec/clean_stop.pml` has the unsafe ones as variants. Each fails within 14 steps.

| Option | Verdict |
| --- | --- |
| The record in the controllers' log, as first proposed | Unsafe. Restored controllers grant it again (`DURABLE_RECORD`). |
| Only the controllers hold it, and a marker needs nobody | Unsafe (`NO_WITNESS`, `MARKER_SKIPS_CONTROLLERS`). |
| Only the controllers hold it, and every start asks them | No shard would restart without controllers. |
| A marker suffices once the controllers say that they have no record | Unsafe. A copy on another host has used it, and recovered controllers have forgotten that (`MARKER_SKIPS_LOST_RECORD`). |
| `trust-disks` needs nobody | The bug of 0.3.0 (`TRUST_SKIPS_CONTROLLERS`). |
| A record only after a special signal, which also deletes the marker | No start by a marker would wait, but a reboot sends SIGTERM. Not built. |
| **Tokens in the memory of one voter and of the controllers' leader, only beside a failed voter** | Chosen. The first model had no violation in 35.8 million states with four runs; the test checks three. |

The holders draw the tokens, and the disk is written last. So a failed or delayed request leaves nothing to clean up.

## The cost

C fails, A stops cleanly, B fails, C returns, and A starts. A and C used to resume by A's marker. Now they also need the controllers. If those have had an
election since the stop, they need `trust-disks`, which has no effect while B and the controllers are both silent. That takes three replicas down at once, whereas the
wait that is gone took one failure and a routine reboot.

A voter that has stopped as planned gives no record. Otherwise stopping a whole cluster in turn would bring back
[an earlier bug](bugs/replication/majority-waits-after-clean-stop.md).

## What remains

- `trust-disks` is still needed after a power failure, if the voter fails only after the stop, if the witness restarts meanwhile, or if the controllers elect. So a machine whose
  controller is needed for their majority still cannot reboot during a zone's outage. The expected failure `controller_election_voids_clean_stop` shows the election.
- Beside a silent voter, a start waits for two rounds of probes, about 4 s.

## Evidence

`TestOldDiskWithARecordedStopNeverVotes` starts a stopped disk in each of 18 ways, and then its copy. Its first version passed without six of the guards: its timeout
ended most first starts, and a blocked probe could reach the witness later. It now counts the starts that succeed, and all six mutants fail it.
2,000 schedules of `TestSimulationWithRecordedStops` found nothing. The cluster simulation has the profile "clean reboot" with two mutants.
