# A returning replica gets the difference

## Problem

At 5ccf122e only the leader kept the log for a follower that was down, and only 1 GiB of it: about 104 s at 12,500 operations a second. After that, or after any change of leader, the
follower needed a snapshot. A zone that returned received all its shards at once, and each change of leader started a snapshot again.

## Options

| Option | Verdict |
| --- | --- |
| Send the tables that differ | Not built. Replicas compact independently, so they share no files. Comparing key ranges reads both stores whole, and uniform writes touch every range. |
| **Keep the log while it is smaller than a snapshot** | Chosen. It needs no new transfer, and bounds the bytes by the smaller of the two. |
| A budget for each disk, through a shared file or the controllers | Not needed. A log may grow only while it leaves a fifth of the disk and its own size free. Six equal replicas then take six sevenths of the rest, and the longest log goes first. |

The cost is a restart: the log is read whole, so a survivor that restarts late in an outage reads up to the size of its store. The index in memory limits the log to 2 million entries, which is
50 minutes at 700 commits a second.

## What the first versions got wrong

- **Followers must retain too,** because leaders move during an outage. Heartbeats have an unused index, which now carries what the leader retains. Release 0.6.0 ignores it.
- A new leader knows nothing of a member that has not answered. It first kept one inherited index for all such members, which then stayed after the member's own snapshot had begun. The followers exceeded their limit
  on that stale index and dropped the entries that the snapshot needed. The index is now kept for each member.
- Waiting for admission inside one attempt left Raft's pending index behind for minutes. A refusal now fails the attempt, and Raft asks again.
- An export compared its limit of 8 GiB with the whole log, so a long outage would have rolled back every migration.
- Pacing whole appends of 1 MiB used 55% of a simulated link of 20 MiB/s, because each burst made a probe late. In blocks of 128 KiB, 60 MiB took 3.2 s, and the longest write of a neighbor 99 ms.
- Only entries from the disk were paced, so the last ones came from the cache in one burst. A neighbor then took its link for congested, and a write waited 410 ms. The longest of 10 seeds now takes 122 ms.

## Admission

A machine receives two snapshots at a time, so one uses the link while the other is installed. Its nodes ask each other, claim a turn, and ask again. Lock files in `/dev/shm` would fail between containers,
and the controllers may be down. A snapshot on which a quorum depends is always admitted.

## A change of leader

A snapshot holds only committed state, so the former leader completes it. The recipient refuses the new leader meanwhile, and then tells it the installed index. A snapshot whose sender dies still starts again:
resuming from another replica would mix two indexes, which only a migration's blind replay repairs.
