# The Raft log: one atomic batch, direct I/O, no reads under the Raft mutex

## Problem

The log is the only write-ahead log, so each commit waits for it. It also has to tell a torn tail from lost data,
stay small in 720 idle processes, and hold a gigabyte without keeping it in memory.

## Write path

Three replicas in one process on six cores and one shared virtio disk (ext4), other load on the machine. Two
alternating rounds of `go test ./internal/raft/replica -bench Commit`; p50 in µs, and CPU µs a commit for all three.

| Writes | New segment | 256 B, 1 in flight | 16 KiB, 2 in flight | 256 KiB, 2 in flight |
| --- | --- | --- | --- | --- |
| buffered | zero-filled | 967, 990 (1215, 1197) | 1364, 1456 (1200, 1219) | 2594, 2579 (3213, 3076) |
| buffered | fallocate | 839, 820 (1044, 1028) | 1909, 2246 (1500, 1633) | 3003, 2787 (2983, 3075) |
| **direct** | **zero-filled** | 730, 757 (910, 934) | 1043, 719 (987, 750) | 2464, 2572 (3007, 2800) |
| direct | fallocate | 785, 856 (981, 1048) | 1748, 2066 (1333, 1461) | 2757, 2836 (2813, 2711) |

- Direct I/O alone takes about a quarter off a small commit. Its cost: a follower or a migration that is behind the
  32 MiB tail cache reads the disk, not the page cache.
- Zero-filling alone gains 40% or more at 16 KiB, where nearly every write reaches a new block and `fallocate`
  needs a journal commit to mark it written. I expected it to lose at 256 KiB, because it doubles the bytes until
  recycling starts. It did not on this disk; it may on one that is limited by bandwidth.
- Wrong guess: one `pwritev2(RWF_DSYNC)` instead of a write and an `fdatasync`. Follower p50 on real processes was
  446 and 412 µs against 379 and 379 for the two calls. Dropped; it would also have bypassed fault injection.

## Format

- **A batch ends with the hard state, and counts only if that record is there.** With independent records a torn
  write could keep a membership entry and lose the commit index that came with it.
- **A process never appends to an earlier process's segment.** Otherwise a valid record behind a torn one could
  come back to life. It also makes (random salt of the segment, length) name one prefix of one history, which is
  all that the witness stores. A witness of (term, index) fails twice: the last term can decrease when a leader
  overwrites a tail, and an old copy can grow past it.
- **Member ID and membership are log records**, repeated at the start of each segment. In a separate file, a copy
  of a running directory could pair a current log with an old identity.
- **Recovery returns the longest intact suffix and no error.** Damage below the checkpoint is then free. The
  replica decides about the rest by comparing the suffix with the witness and the store.

## Reading old entries

etcd/raft calls `Storage.Entries` inside `Step`, so one lagging follower would stall all proposals for a disk read.
`Entries` returns placeholders instead: their data is a slice of an inaccessible mapping, with the true length, so
Raft's flow control works and any accidental use faults. The peer's writer and the apply goroutine load them.
