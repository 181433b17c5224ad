# Simulating the whole cluster

## Problem

The Raft core and the migration protocol were simulated. Every recent lost write was elsewhere: in `server`, `shard`, the record
cache and `migration/driver`. Twelve of their guards could be removed together while all tests passed, and that code was about to
be rewritten for speed.

## Options

The plan was `testing/synctest`, an in-memory transport, Pebble's `MemFS`, and calls of a pause function in the product. Reading the
runtime ruled it out before any code was written:

- A goroutine that waits for a `sync.Mutex` is not idle to `synctest`, so the clock stops. A spilled transaction holds its tag while it
  waits for a commit, and the second client of that tag would hang the test.
- It fixes neither the order of goroutines nor `select` nor map order, so a seed would not reproduce a failure.
- It cannot kill or stop a process. `Close` runs the code that a crash skips.
- The connection loop and the Raft streams use raw descriptors. A `net.Conn` seam would have tested a second path.

| Option | Verdict |
| --- | --- |
| `synctest` with seams | above |
| Rewrite the product's imports of `sync` and `os` in an overlay | Pebble's and `net/http`'s locks would still stop the clock. No replay. |
| Patch the runtime in an overlay | Chosen. About 30 one-line edits and 120 lines of added code. The product has no seam and no hook. |

## Design

`simulator.Build` compiles the test with the playground's `faketime` clock, one thread, no `sysmon` and no collector. The clock
jumps when nothing is runnable and no socket is ready. `runtime.rand` is seeded, and picks the next goroutine. Each goroutine
inherits a process number, and the scheduler parks those of a stopped process, which gives exact `SIGKILL` and `SIGSTOP`.

- **Network.** A connection is two Unix socket pairs and a relay. They deliver before `write` returns, so real `epoll` is deterministic.
  The connection loop was replaced by workers and a poller minutes after the simulation landed, and only the table of thresholds changed.
- **Disk.** Real files on tmpfs, behind `vfs.Default`, with the undo log of `faulthook` for power loss. `MemFS` would also lose directory
  entries, but staged tables, markers and state files use package `os`.
- **Pauses.** Every lock, channel and atomic operation calls a hook with its caller's address. New code gets pause points without an edit.
- **Thresholds.** Constants are replaced by name. A stale name fails one quick test instead of the simulation.
- **Checker.** A search over one queue for each client, because Porcupine knows neither pipeline order nor optional operations. An
  unknown outcome is bounded by its reply or by the node's close, which is stricter than the docs. Only a forwarded request is unbounded.
- One operating-system process for each seed, so a panic or a leak ends only that schedule. One takes about 0.7 s of CPU time and 80 to 220 MB.

The costs: a first build of about 200 CPU seconds, a patch that must follow each Go release, and no race detector.

## What it took to catch the mutants

With random pause points and first profiles, 6 of 17 mutants survived 100 schedules. Three additions closed the gap: pauses at rarely
reached points, faults that start at the Nth point after a burst of requests, and profiles with few commands on one slot.

| Mutant | Failed schedules of its profile |
| --- | --- |
| A read that a write overtook is cached; a checkpoint does not outdate it | 2 of 60; 2 of 60 |
| The end of a term aborts no command | 2 to 19 of 100; none before the profile |
| An entry applies before the previous term ends | 5 of 100 |
| A term starts before the previous one ends | 2 of 60 |
| An aborted transaction commits; an aborted spilled one continues | 10 of 100; 2 of 40 |
| A partly committed command is redirected | 39 of 60 |
| A command overtakes a dropped predecessor; an overtaken one is redirected | 18 of 60; 1 of 100 |
| A replica with a missing table serves while it stops | 1 of 40 |
| Watches outlive their term | 4 of 60 |
| A scan sees the inside of a transaction; of a spilled one | 7 of 80; 25 of 100 |
| A forwarded transaction overtakes a redirect | 26 of 60 |
| Two transactions of a slot spill at once | 27 to 51 of 100 |
| A replica that lacks data discards its log; never hands over | 13 of 40; 5 of 40 |
| Watches outlive a handoff; an export releases its successor's hold | 38 of 60; 31 of 60. Before their own profiles, 1 of 297 and 1 of 405. |

[Ten more guards](check-of-directed-faults.md#ten-more-guards) were chosen independently. Seeds change their meaning with every commit, so CI allows each mutant 2,000 schedules. Each mutant also names its symptom: the
mutant of the excise was once "caught" by an unrelated outage.

Two guards were redundant and are deleted. The point reader need not see an excise, because an excise removes only data that is
already deleted, or whose reads wait for the next ingestion. A spilled part needs no check before its submit, because the
committer of an ended term drops it.

## Findings

An hour on four cores ran 15,170 schedules of d4c40e6, and six failed: four from the first two rows, and two from checks that were
too strict. One of those read the final keys while a forwarded `FLUSHALL` could still run. The other rows came from shorter runs.
After the fixes, 2,000 schedules of f4b3e40 passed, and all 34 mutants failed.

| Seen | Cause | Fix |
| --- | --- | --- |
| A replica lost a slot and its ownership records, silently; three times in the hour's run | Pebble 2.1.7 ignores the error of the seek that finds the keys beside an excised range. One `EIO` during an import dropped the whole table from the manifest. | A failed table read during an excise is fatal. |
| An old leader crashed while it decoded a string as effects | Each spilled part began a new `Txn`, which missed an earlier abort. `FLUSHALL` had let the successor reuse the version. | The check follows `Begin`. |
| `SIGTERM` hung | The scan for restore fences waited for a missing table, and fetching ended only after that scan. | Fetching ends first. |
| A leader crashed on a write after `Handoff` | A cancelled export's late release opened the hold of the next export. | See `shard/hold.go`. |
| A majority did not serve | A replica that stopped in an incomplete group needs its witness. | Intended; see [clean shutdowns](clean-shutdown.md). The schedule runs `trust-disks` for that wait only. |

## Wrong guesses and failures

- Giving a lost reply an infinite deadline made a valid history exhaust the search in 1 of 100 schedules. Bounded deadlines, and a
  read of all keys after unknown outcomes, ended that. A search that still exceeds 300,000 states is counted, and at most 0.1% may.
- The first check of pipelines forbade any success after "a later one may have been executed". An unconfirmed read can precede a
  confirmed write, and the reply says so. Only writes are checked now.
- More pauses caught less. With a third of the rare points of `Leader` pausing, a schedule had 24 watched commits, and the mutant survived.
- A smaller cache did not cause evictions: 13 KB of cold values were overwritten in place and never filled a generation.
- A mutant that looped reached 33 GB in four minutes, because there is no collector. A schedule now ends at 3 GiB or 60 CPU seconds.
- Two runs of a seed differed through the process ID and the free disk space. A rarer difference was blamed on `getrusage`, wrongly
  or incompletely: the runtime locks a thread during its start, which raced with a second thread and shifted the heap's addresses,
  and maps with pointer keys follow those. The process now never has a second thread. A test compares traces.
- A test of the store cannot run under `synctest` twice in one process, because Pebble pools channels.

## The time of the tests

Plain `go test ./...` took 1,450 CPU seconds on a busy machine, and no cluster test failed with eight packages at a time, so `-p 2` is gone.
Twelve tests that write much data or depend on the disk's speed, and four fifths of the Raft core's schedules, now run only in CI.
They were not rewritten as schedules; only the loss of a leader with missing tables was. CI runs its stages in parallel, and
the simulations at a lower priority. Its first such run took 12.6 minutes on 32 shared cores, with a load of up to 340: thirty mutants
each compiled the patched standard library at once. They now share one build.

At f4b3e40, plain `go test ./...` passed in 327 s on four cores that other work shared, with a warm build cache. It used 1,050 CPU
seconds, so the aim of three minutes is missed: it allows 720.
