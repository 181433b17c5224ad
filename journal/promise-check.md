# Independent promise check

`slotkv chaos` was written beside the server, so the two could share a blind spot. `test/consistency` was written by a
model that had written neither, from the README and `docs/` alone. It read server code only to diagnose findings.
[Guarantees](../docs/guarantees.md) lists the promises and checks.

## Method

| Option | Decision |
| --- | --- |
| Porcupine for everything | Only for registers and leases, whose keys rotate every 1 to 8 s. Writes with an unknown outcome stay open forever, and the search is exponential in them. |
| Append-only objects | Used for lists, strings and accounts. The final listing gives the serial order, so linearizability is a sort. |
| Chains and zones of unique values | Used for the histories of `slotkv chaos`, so that the second verdict does not come from Porcupine again. |
| Wait for a rebuilt replica before the next disk loss | Rejected: it needs the server's own word. One fixed replica of each group loses its disk, at any moment. |

## Can it fail?

Each run corrupts its record in 22 ways. That proves the checks, but not the workload: **the first fault mix passed
with two of three planted server bugs**, in 100 s each.

| Planted bug | First mix | Change | Second mix |
| --- | --- | --- | --- |
| The old owner keeps serving | the server's own assertion panics | | not repeated |
| Reads without a quorum | missed: a deposed leader always had an uncommitted write, whose fate its reads share | send it only reads | 430 stale replies, 25 of them from a former owner |
| An old disk is trusted | missed: an old copy needed two disk faults in one group | copy within the fault, and keep the current replica down longer | one run ends with a slot that has no owner, and another with lost writes |

## Runs

All ran on one overloaded machine with data on tmpfs. Operations include rejected attempts.

| Commit | Seeds | Operations | Migrations | Faults | Violations |
| --- | --- | ---: | ---: | ---: | ---: |
| 36939a8 and just before, first mix | 1 to 3 | 302,907 | 1,267 | 200 | 0 |
| first mix with reboots, between 36939a8 and a0e2544 | 4 to 6 | 750,619 | 2,476 | 350 | 0 |
| a0e2544 and just before | 7 to 9 | 768,252 | 2,270 | 288 | 0 |
| a0e2544, in an uncommitted variant: 126 replica replacements and leader transfers, no disk loss, no check of the answering shard | 21, 22 | 592,841 | 2,234 | 230 | 0 |
| 97a2798 | 10 | 521,679 | 1,117 | 115 | 0 |
| 579272c, in the variant with low import limits | 31 | 242,535 | 207 | 88 | 0 |
| **f430942, after the last fix** | 1, 11 to 14 | 2,370,278 | 4,846 | 491 | 0 |

**Histories of `slotkv chaos`** at 951c912: four runs, 770,239 operations, 4,175 migrations, 508 faults. The second
check agrees that there is no violation. It first reported two kinds, both its own mistakes: an initial write timed
before the history's start, and the assumption that a migration's event starts before its admission. The event starts
at the reply, which a paused node had delayed past the cutover. The histories do not record cancel replies or key
listings, so P5 is checked there only by the answering shard. Their 56 power losses dropped 49 unsynced writes in all,
which is weak evidence about sync order. Both checks also pass a run at f430942, with 162,800 operations,
812 migrations and 78 faults; its 9 power losses dropped no write.

## Findings

The first two come from the variant above with import limits of 5,000 and 20,000 keys/s. None loses data. They
failed two runs (seeds 20 and 30), whose histories were therefore not checked. ea6fc45 and 579272c fix all three.

| Finding | Evidence | After the fix |
| --- | --- | --- |
| Under a low import limit, the sender split the snapshot into tiny tables before it chose inline chunks, and could not be interrupted. | A migration failed for lack of progress, and SIGTERM hung for 15 s. Alone, 30,000 keys at 5,000 a second took 17.7 s. | 6.3 s, and no hang. Its new test fails without the fix. |
| The throttle counts commands and delays each by at most 225 ms. | Three clients that copied a hash of 3,000 fields kept a migration throttled for 3 minutes, until the test's timeout. | A lag that does not shrink for 30 s rolls back. The throttle itself is unchanged. |
| `WATCH` missed a hash field that had expired 200 ms earlier. | `EXEC` committed and read nil. Valkey 9.1 aborts. | It aborts. |

About 40 single probes found nothing else: `WATCH` across a move there and back, `MULTI` across cutovers, `ONCE` inside
a failing transaction, tracking, and 25 kinds of request to a deposed leader.

## Review of changed tests

No change since the baseline, 9e73e8c, hides a failure.

| Commit | Change | Check |
| --- | --- | --- |
| c6c3875 | The log's power-loss test went from 40 seeds to 16, with no reason given. | 120 seeds pass, and ea6fc45 restores 40. |
| ebd12e4 | One random draw replaced two in the simulation, which changes its schedules. | The old 5,000 schedules pass. |
| 22986ad | The planted "no epoch check" left the chaos test. | Disclosed; the simulation catches it. |
| 36939a8 | The failover benchmark retries 1 ms after an error, instead of every 50 ms. | Its figures for a killed leader gain up to 50 ms. |
| 091962e | Negative `LIMIT` offsets left the differential test. | They are now untested against Valkey. |
| bb21df7, a8a6adf | Two memory bounds rose with the streaming threshold of 1 MB. | They still fail for a buffered reply. |
| eac5772 | The test of the argument limit lost its followers, because a slow write of 32 MiB made the leader hand over. | It injects no fault, and keeps its assertions. |

## Second check

Another model that had written none of the code repeated the check after the changes that followed 77fc1be. The
documents promise nothing new, except that a script loaded before a cutover reaches the new owner. The machine was
again overloaded, with data on tmpfs.

| Commit | Checker and seeds | Operations | Migrations | Faults | Violations |
| --- | --- | ---: | ---: | ---: | ---: |
| 44ace03 | `test/consistency`, 101 to 104, 3 minutes each | 1,653,436 | 2,970 | 386 | 0 |
| 44ace03 | `slotkv chaos`, 201 and 202, 2 minutes each | 247,729 | 1,080 | 121 | 0 |
| 44ace03 | the variant below, 301 to 303, 100 to 180 s | 1,727,719 | 1,624 | 224, and 254 crashes | 0 |
| **393a3b1, after the last fix** | `test/consistency`, 105 and 106 | 812,960 | 1,670 | 189 | 0 |
| **393a3b1** | `slotkv chaos`, 203 | 129,271 | 598 | 61 | 0 |

`test/consistency` agrees on the three histories of `slotkv chaos`. Their 21 power losses dropped 206 unsynced writes.

### Do the runs reach the new code?

The committed workload loads no script during a cutover, and aims no fault at one. An uncommitted variant added
clients that write the moving slot, swap and read registers of 9 KB, and load scripts and call them by digest. Its
server counted the events below, and at a random share of them replaced its process with `exec`, which is a kill with an
immediate restart. It also delayed a quarter of the large applies by up to 5 ms, and excised emptied slots of any size.

| Event | Count | Crashes there |
| --- | ---: | ---: |
| `Handoff` with changes: proposed; applied by a replica | 641; 2,155 | 17; 22 |
| `Activate` with changes: received; applied by a replica | 709; 2,158 | 28; 33 |
| Batch confirmed before its apply | 43,955 | 27 |
| Batch from several stripes | 45,338 | |
| Follower defers its apply | 913,261 | |
| Staged table ingested; file deleted gradually; emptied slots excised | 1,265; 7,534; 1,575 | 8; 16; 103 |
| Script load held by a cutover | 655 | |
| Write during a build of its slot: admitted; made to wait | 10,508; 168 | |

The variant fails within 30 s of faults for each of four planted bugs:

| Planted bug | Result |
| --- | --- |
| `Activate` skips the final changes | 227 violations |
| A script load ignores the hold | 2 `NOSCRIPT` replies |
| The overlay is released at the commit; a slot changes its stripe within a batch | a node panics on a corrupt sorted-set page, in both cases |

### Findings

| Finding | Evidence | Fix |
| --- | --- | --- |
| A panic in a command hung the node instead of ending it. The deferred `close` of the connection waited for a lock that its own goroutine held. | The last two planted bugs first ended in timeouts. In the one that was examined, 159 goroutines were parked in a panic, and the node had logged no error. The defect dates from 0ff078f. | 393a3b1. A planted panic now ends the process. No committed test covers it. |
| The simulation never moves the stream cursor into or past the final changes of `Activate`. | 0 cases in 12,000 schedules and in the variant. Its 400 default schedules pass if those changes apply only from their exact start, or if `Activate` ignores the cursor. | The code is right. `TestActivateAppliesFinalChangesFromEveryStreamCursor` fails for both mutations. |

Reading 55d1b50, c48f09b, c20dc44 and 63f87af found no lost write and no wrong answer.

**Not covered:** F1, F3, the 450 ms of P4 and all performance targets; real disks; a power loss aimed at a gradual
deletion or an excise; an excise at its real threshold of four tables; and writes to the sources of a build under
faults, which only `TestBuildsAreIsolatedFromConcurrentCommands` tests, without faults.

### Tests changed since 77fc1be

No change hides a failure.

| Test | Verdict |
| --- | --- |
| `TestDivergence` | As strict. The limiter's rate and burst, the import limit and every assertion are unchanged. Longer pipelines only restore the intended rate. |
| Migration simulation | As strict. A third of the schedules keep the old drain, and all 22 mutations fail a schedule, the last at seed 321. It has the gap above. |
| Spin model | Stricter, by reading: any start index of the final changes, and one more variant. |
| `TestAutomaticModeSpreadsHotSlots` | Stricter: 60 slots instead of 5, and no load on the next five. |
| Self-test of `test/consistency`, `TestCorruptStoreIsRebuiltFromPeers` | As strict. Each now damages only what must be detected. |
| `TestTransferLeadership`, the log's power-loss test, differential tests, the restore test, `internal/server` | Setup or names only; the assertions are unchanged. |
| Committer tests, `TestBuildPreventsAHoldWhichThenDelaysNewBuilds` | As strict. They follow the new interfaces. |
| Pacer tests | Stricter: 2% instead of 25%. |
| `TestRunningScriptsShareAMemoryLimit` | Replaced with its limit by `TestScriptsAndSortsDrawFromTheMemoryBudget`, which covers more commands. It drops one case: a script that makes only garbage while others exhaust the budget. |
