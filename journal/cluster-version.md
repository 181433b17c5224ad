# A replicated cluster version

## The problem

Release 0.2.0 (e6dd6b0) added streams, spilled transactions, table transfers and three log entries without a new format
version. Six changelog steps told operators what to avoid during an upgrade, and nothing enforced them. A 5 MB transaction
during a rolling upgrade from 0.1.0 (94888bb) reverted 177 acknowledged writes, and one `XADD` stopped an old leader.

## Where the version lives

| Option | Result |
| --- | --- |
| One version for the cluster, kept by the controllers | Not built. Shards must work without controllers, whose state can be rebuilt or be behind. |
| A record in each state machine | Not built. It needs two implementations, and the released binaries would ignore the record. |
| **The `version` field of the Raft membership** | Chosen. Both released binaries already require it to be 1: at start, in a join answer, in a snapshot offer and in an entry. So they refuse a raised group although they predate the mechanism. |

The raise is a membership entry, so it precedes every entry that relies on it. If a member is downgraded between its report and
the commit, it stops when it applies the entry, and a leader serves only after it has applied its whole log.

The first idea was to report versions in spare bits of heartbeat responses. Only a leader hears those, so a new leader would
not know the release of a member that is being restarted. Every replica now probes its peers four times a second until the
latest version is committed, and never afterwards.

## Release 0.2.0 cannot report or commit a version

Treating it as 0.1.0 would refuse new streams during an upgrade from 0.2.0, where they had worked. Its probe answer has the
field `superseded_by`, which 0.1.0 lacks. So a group at version 1 infers version 2 while no member is known or assumed to be
0.1.0. A member that has not answered since this process started is assumed to be. Existing streams are never refused.
That inference had two bugs, which 0.4.0 fixes: it was [too strict](bugs/upgrades/streams-refused-after-upgrade.md) and [too lax](bugs/upgrades/return-after-inferred-version.md).

## What is gated

| Feature | Needs | Otherwise |
| --- | --- | --- |
| Creating a stream | 2 | an error |
| Spilling a transaction above 4 MiB | 2 | one large entry, as in 0.1.0 |
| Tables in a rebuild or an import | 2 | chunks |
| Retiring a shard; rebuilding the controllers' state | 2 | refused and retried |
| A restore, whose backup may hold any record | 3 | refused |
| A migration's data | the source's version at the destination | the export waits, and fails after 30 s |

The source may raise its version in the middle of a migration. A check of each message is not enough then: `Activate` carries
the last changes and follows the commit point, so refusing it would leave the slots unserved. The last check is therefore made
when the hold has drained, and `Activate` is never checked.

A forced recovery without a log takes the latest version, because the survivor's data may rely on one that no surviving membership records.

## Checks

`test/e2e/upgrade_test.go` builds both releases and upgrades two shards under the players' traffic. At each step an old and a new replica
lead in turn, with a 10 MB transaction and `XADD`. It also migrates between versions, rebuilds a replica of 0.1.0, and starts the old binary afterwards.
