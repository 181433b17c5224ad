# Restarting a replica that may have lost data

## Problem

A replica with an old disk looks like a slow one. If it and the dead leader held the only copies of a write, its
vote elects the lagging third replica and the write is gone. Yet a process restart beside a dead replica, and a
power loss of the whole cluster, must need no operator.

## Options

| Option | Why not, or why |
| --- | --- |
| Trust the disk, as etcd does | Loses the write above. |
| Always rejoin under a new ID | Needs a leader, so it cannot restart a whole cluster. |
| Always collect all positions | A process restart beside a dead replica would wait forever. |
| **Witness, then positions, then a new ID** | Each covers the case that the others cannot. |

## Details that the first sketch had wrong

- **Positions alone deadlock.** If only the replica with the latest log counts as proven, it has no second vote.
  The others must vote before they have caught up, so they get a *vote floor*: they vote only for a log that
  reaches the latest reported position. The floor is replaced on every probe, because the only holder of an
  uncommitted entry may lose it.
- **A running leader remembers acknowledgements.** `Match` never decreases within a term, and a heartbeat would
  commit whatever the old disk has at that index. Raising the term resets it, but costs an election at every
  reboot. Instead the leader's report names the entry that it counts as stored; if that is missing, the replica
  takes a new ID. The leader first drops the old connection, in which an acknowledgement could still be buffered.
- **A coordinator for bootstrap can strand the group**: it stores the peers' random IDs, and they crash before
  they do. Member IDs of a new group are therefore deterministic, and each replica bootstraps by itself once all
  peers are fresh. That loses the protection against a directory from an earlier cluster at the same addresses, so
  the first leader commits a random group ID.
- **An empty log always starts from a snapshot.** The log of a new group begins after index 1, so no leader can
  serve a joiner from entries. The snapshot also replaces whatever its store held, and there is no code that skips
  entries the store has already applied.
- **A copy of a running directory can have a newer store than log**, with a conflicting tail below the applied
  index. Raft would loop on rejections. A follower compares the leader's term for any index that it has applied,
  and discards its log on a mismatch.

## Limits

Two replicas with old disks and no witnesses are not detected: that is a lost majority. Between the removal of a
replaced member and the promotion of its successor the group has two voters and tolerates no failure, which is no
worse than three with one unusable.
