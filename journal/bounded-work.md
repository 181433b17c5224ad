# Bounded work, and expiry that keeps up

## Problem

The script's limit was read only between Lua instructions, so one step could ignore it: `SRANDMEMBER k -1e9`, a `MATCH`
pattern of 50 KB, the reply encoder, a pattern set of 20 MB. They took 12 to 33 s. Nested `gsub` held 668 MB against a
limit of 64 MB. The sweeper deleted 5,000 to 9,000 keys a second on one slot, whatever the write rate.

## One mechanism for time

Every read of a transaction already counts a step, and every 1,024 steps call its scheduler ([tag locks](tag-locks.md)).
A loop that reads nothing now calls `CountSteps`: sampling a packed set, glob matching, `LCS`, sorting, and the zero
chunks of a sparse string. A script stands in for the scheduler while it runs, and unwinds the running command at its
deadline. So the same call yields the CPU, ends a script, and ends a command whose slot has moved.

A general time limit for commands was rejected: a `ZUNIONSTORE` of 2 GB is legitimate, and now delays only its own tag.

The first version let the command fail and relied on the interpreter's own clock to end the script. Its deadline started
microseconds later, so `redis.pcall(...) return 1` caught the error and committed. The test found that. The interruption
now is the violation.

Glob matching searches for the literal text after a star instead of trying each offset, which makes the reported case
linear (2.5 billion comparisons before, under 1 ms now). Patterns of `?` and sets stay quadratic, and yield.

## The script's clock

| Option | Verdict |
| --- | --- |
| Wall clock minus the scheduler's waits | Fails a script that the kernel has descheduled. |
| Count instructions | Library calls and commands differ in cost by six orders of magnitude. |
| Lock the goroutine to a thread and read the thread's CPU time | 10,000 waiting scripts would reach Go's limit of threads. |
| Wall-clock intervals, each capped by the thread's CPU time, or by 10 ms if the thread has changed | Chosen. It costs two system calls for each millisecond, and none for a shorter script. |

## Expiry

The sweeper paused 3 ms after each 64 keys of a slot and waited for each commit. It now pauses only while it is not behind,
and keeps one commit in flight. One goroutine still cannot match every write rate, and a cold key costs a disk read. More
sweepers would only raise that limit, so writers get backpressure instead: once they have outrun a sweeper that is behind
by 20,000 keys, each write that indexes an expiry waits for it, for at most 100 ms. A deletion pays for half a key, so the
backlog shrinks. Letting writers sweep, as Go's collector does, was rejected: after a wave of expiry it would slow a
session's write although that adds nothing to the backlog.

`SET ... EX 1` on one machine under other load (load average 40 to 50), one run each:

| Writes | Variant | Keys stored |
| --- | --- | --- |
| 40,000/s on one slot, 10 s | 94888bb | growing without bound |
| | no pause while behind | 48,000 |
| 40,000/s on all slots | behind only if a slot has keys left, 10 s | 179,000 and growing: each slot finished, but the pass was slow |
| | also behind if the pass takes over 500 ms, 15 s | 78,000 |
| closed loop on one tag | one transaction for each key | 21,000 to 58,000, at only 26,000 writes/s: the sweeper queued for the tag as often as 50 writers |
| | up to 64 keys of a tag in a transaction | 41,000 to 116,000, at 56,000 writes/s |

## Not done

- A command that names its fields and adds none now deletes only those of them that have expired. One that counts, lists or
  adds fields still deletes all expired fields first: whether the key, with its own expiry, still exists depends on all of them.
- A script that is stopped for memory reached up to 145 MB of resident growth, because garbage and Go stacks that double
  are not counted. [A later fix](bugs/requests/script-garbage-exceeds-memory.md) bounds the garbage.

## Space after a mass deletion

Point deletes are small, so they stayed in the active generation, and nothing told Pebble of them. Only the Raft log's idle checkpoint
did, after 30 s and only if the deletes were 64 MiB of log. A store below 256 MiB was then still not compacted.

A checkpoint on every wave of deletes would defeat the write-back cache for keys that live a second. So the store waits for the end of
the wave: the deletes since the last one are ten times the writes of the last 5 s. Under steady traffic that is true at most every 50 s.

600,000 keys of 300 bytes, of which 99% go, one run each: a full `SCAN` took 0.8 s until 30 s had passed, and now takes 0.03 s after 10 s. The tables
shrink from 112 MB to 2 MB within 20 s. I took the remaining 140 MB for garbage; they are the ballast files, which depend on `--memory` and not on the data.
