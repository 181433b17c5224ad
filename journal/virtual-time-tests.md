# Cluster tests on virtual time

The cluster tests and the unit tests of the request path run unchanged on a simulated operating system, because a loaded machine kept failing them.

## Problem

The product reacts to time by design: a log write of 500 ms moves the leadership, a hold lasts 450 ms, and forwarding ends after 1.8 s.
Tests without faults assume that none of this happens. [Four rejected runs and four timeouts](flaky-tests.md) came from that or from a full disk,
and the answer so far was less parallelism, which brought CI to 25 minutes.

## Options

| Option | Verdict |
| --- | --- |
| Longer timeouts in tests (`TickFactor`) | Already in use for `server`. It moves the limit, and no longer tests the released values. |
| `testing/synctest` | It has no sockets, no kill, and stops at a mutex; see [the simulation](cluster-simulation.md). |
| A second implementation of `clustertest.Cluster` that calls `node.Run` | The tests also use `localcluster`, command lines, log files, exit codes, the environment and `slotkv cluster start`. Most would need edits, and each edit a check that it is as strict. |
| Simulate below the product: `process.Start`, signals, `exec`, the environment and descriptors | Chosen. A package opts in with one `TestMain`. No assertion changed, and `-real-time` runs the same test on processes. |

## Design

`simulator.RunTests` replaces each test function of a package by one that runs the same test in a child process, built with the patched runtime.
So `-run`, `-count` and `-json` work as usual, each test has a processor, and a panic ends only one. Lock files admit one child for each processor
of the machine, and one build at a time, so the standard library is compiled once.

A simulated program is the goroutines of `cli.ExecuteUntilSignal`. The patched `syscall` package records who opens each descriptor, and closing those at a kill
releases locks and delivers sent data, as the kernel does. Unlike the random schedules, these tests keep the real thresholds and write gigabytes, so the collector runs.
With `gcstoptheworld=2` on one thread and a virtual clock, it is deterministic: three runs of four tests gave the same output.

## What went wrong

| Seen | Cause | Fix |
| --- | --- | --- |
| Every test timed out at once | Package `testing` sets `GOMAXPROCS` to the value that it reads, and the patch reports 4. | The call changes nothing. |
| Two tests hung | Their scripts loop until `os.clock` advances. | A step of a script takes 20 ns. |
| A restore on a full disk never gave up | It sets a deadline to `time.Now()`, and then asks whether `time.Now()` is later. | Each reading advances the clock by 1 ns. |
| `concurrent map writes`, in about one of 300 tests | A collection switched goroutines inside an allocation. | The goroutine that starts it resumes first. |
| A node's log line arrived as a client's command | A child wrote to its parent's descriptor, which had been closed and reused. | Each program opens its own log. |

All five were in the simulator. The move found no wrong answer of the product. It showed that a store on a full disk repeats a failing compaction every second.

## Are they as strict?

Passing shows little, since a fault may now come too late to matter. For 185 tests, the set of log messages of a real run was compared with that of a simulated one.
29 had a message only in the real run, mostly a suspected leader or a leadership transfer that the test does not aim at. One difference was systematic:
a killed peer never caused `ECONNRESET`. Listing the shared package variables found another: the clock jumps of `slotkv chaos` had no effect. Both are simulated now.

[An independent check](check-of-virtual-time.md) with mutants found what that comparison could not: goroutines switched only where they blocked, so a command was atomic
without its lock. One in twenty visits to a pause point of the product now sleeps for 1 to 200 µs. The mutant of the multi-entry write then failed 10 of 10 seeds instead of 4,
and that of the tag lock hung in all 10 instead of passing.
A `Gosched` was not tried, because it would overlap only requests that arrive within microseconds.

Virtual time cannot show data races, slow computation, direct I/O or TCP. So these stay in real time:

- `test/e2e`, `clients`, `importexport`, `chaos` and `differential`, now mostly in parallel;
- `test/consistency`. Its clients saturate the processors, and without a cost for computation `TestPromisesHoldUnderFaults`
  made 509,000 requests in 281 s on one processor, against 208,000 in 59 s on real ones;
- the tests that `simulator.UseRealTime` names;
- in CI, a second run of the tests of damaged files, large keys and random faults, and `server`, `shard` and `replica` under the race detector.

The real tests do not share clusters, because nearly all of them kill processes, move slots or fence the whole cluster.

A seed means another schedule after each commit, so a test that fails for one seed in a hundred is still flaky.
Twelve seeds of each default test of `control`, `migration`, `operations` and `recovery`, 2,316 runs, had no failure that depended on the seed.

## Gains

Each figure is one run on 32 cores that other work loaded.

| Tests | Real time | Virtual time |
| --- | --- | --- |
| `test/control`, extended | 73 s, four at once | 52 CPU seconds |
| `test/recovery`, extended | 92 s, four at once | 51 CPU seconds |
| `test/migration`, extended | 237 s, four at once | 333 CPU seconds; 83 s on twelve cores |
| `internal/server` | 167 s | 34 s, three at once |
| `internal/raft/replica` | 57 s | 5 s, four at once |

A package pays about 3 s for its second binary.
