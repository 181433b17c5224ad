# A group serves only from the previous release's version

A leader commits cluster version 4 before its first leader term, so no writer checks for an earlier one.

## Problem

About 58 references to release constants in 35 files kept the binary able to run beside 0.1.0, 0.2.0 and 0.3.0. Version 2 was inferred from reports and
from a file in the store, which caused two of the nine [bugs of upgrades](bugs/upgrades/README.md). Stored data of those releases must still open, and their
binaries must refuse it once it holds a later record.

## Options

Only the last was built. The others failed on paper.

| Option | Result |
| --- | --- |
| Read every stored version below 4 as 4 | A member of 0.4.0 would hold another membership at the same index, and an old binary would still open the directory. |
| Mark the directory with a new format at the first start | An operator who upgrades one node of a running 0.3.0 cluster by mistake could go back to no binary. |
| Refuse old peers in the transport | 0.4.0 sends no version there either. |
| Commit the version first, and exit beside an old peer | Chosen. It reuses the membership change that raises a version, and a refused node's directory keeps its format. |

Raising to version 4 needs only a quorum, because a dead machine must not stop the upgrade of the others. A member that returns with its old binary then
refuses the membership. Later versions still wait for every member.

## What remains

The check is inside each Raft group. A whole shard of 0.3.0 beside new controllers gets the warning of an incomplete upgrade, and no slots from an upgraded shard.
Replay keeps every old decision, such as the controllers' choice of spares. `test/operations/testdata` has a killed cluster and a backup of each release.

## The floor at version 6

Release 0.7.0 raises `MinPeer` from 4 to 6, with the same mechanism. That deleted pushed subscriptions with their history and frames, the router's own publication of scripts'
messages, outbox claims, the controllers' older stream, the gob relay, moves in single steps, and 15 features that writers checked. Four features remain for the replay of stored logs.

- A stream's handshake has no release, and 0.5.0 and 0.6.0 both send version 1. So a router of 0.5.0 is not refused as a whole. It gets an error that names 0.6.0 for each subscription and each `PUBLISH` of a script.
- A registration carries no cluster version either, so a whole shard of 0.5.0 beside new controllers gets a warning that names the step.
- Stored memberships of 0.5.0 can have four voters in the middle of a move. The planner keeps the step that removes such a leader, with a test of its own.
- `TestScheduleWithAnUnannouncedRemoval` pinned one seed of a group at version 3. Without the checks of the version, that seed has another schedule. `TestSimulationWithJointChanges` requires the same event.
