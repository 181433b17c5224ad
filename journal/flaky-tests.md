# Flaky tests

CI failed once on `TestAutomaticModeSpreadsHotSlots`, which had passed on every run before. One such failure
rejects a whole submission, so we looked for all of them.

## Method

Plain repetition found almost nothing: 53 runs of the default suite on 8 and on 2 cores and 9 of the extended suite
had no failure that the code caused, although 7 of them still had the known flaky test. Two amplifiers found the rest:

- **Jitter.** Continually suspend a random eighth of the nodes and test processes for 10 to 150 ms. That is below every
  election timeout, so a correct test still passes. It can resume a process that a test has paused, which gave one
  false failure.
- **A capped disk** of 3,000 operations and 150 MB per second, shared by two suites with 32 parallel tests each.

## Causes

| Test | Seen | Cause | Fix |
| --- | --- | --- | --- |
| `TestAutomaticModeSpreadsHotSlots` | CI | The readiness probe read a key in each shard's first slot, which counted as load. The test also assumed that the first sample holds several writes. | The probe uses `CLUSTER SLOT-STATS`. The test waits for all 60 slots and forbids load on any other; with the old probe it fails 3 of 3 runs. |
| `TestReplacedNodeReturnsAsASpare` | once, jitter | **Product.** A retiring leader transferred with proposals open. Its successor removed it before it heard of their commit, so clients got `UNKNOWNOUTCOME` without a fault. | The leader applies its whole log first. 280 runs under jitter passed afterwards. |
| `TestEmptyReplicasNeverBootstrapBesideASilentPeer` | once, capped disk | **Product.** `force-recovery` was accepted during an ordinary election, and discarded two intact replicas. | If a quorum of intact voters answers, it waits 3 s for a leader. A new test fails 3 of 3 runs without that. |
| `TestPowerLossKeepsEveryFinishedBatch` | twice, a hang | Pebble's `MemFS.ReuseForWrite` takes its clone lock twice, and deadlocks with `CrashClone`. | A wrapper excludes the two, as in the storage tests for `Link`. |
| `TestFlushAllCoversExactlyTheOwnedSlotsInEveryPhase` | once, jitter | The failpoint blocked the chunk's acknowledgement, but a probe on the control connection reported the same progress 100 ms later, and the cutover went ahead. A sleep of 300 ms reproduces it. The fault matrix had the same gap. | The failpoint covers that answer too. |
| `TestCorruptStoreIsRebuiltFromPeers` | once, capped disk | It damaged a table of an unfinished checkpoint, which the node deletes unread. On that disk 19 of 117 tables that held the value were not in the manifest. | It damages only tables in the manifest. |
| `TestDivergence` | 5 times, capped disk | Its writer sent 32 keys per round trip, so above 32 ms per commit it wrote less than the import limit, and nothing diverged. | Pipelines grow to 128 keys to hold the same rate. |
| `TestTransferLeadership` | twice, capped disk | It began while the followers applied the bootstrap's membership change, during which they cannot campaign. | It first replicates one value. |
| `TestSimulation`, extended | every run | The parent test retained all 5,000 worlds through their cleanup closures. With `GOGC=2000` the process reached 15 GB and more. | Each world is cleared; 1.4 GB. |
| Promise check, self-test | by reading | It could remove a key whose write had an unknown outcome, which is no violation. | It chooses an acknowledged write. |
| Differential tests | by reading | Valkey's ports came from the ephemeral range. | They are reserved like a cluster's. |

CI now runs one package at a time, so that the packages that write gigabytes do not stall the others.

After the last fix, the default end-to-end tests passed 11 runs under jitter, 4 on the capped disk and 3 on two cores,
the concurrent unit tests 48 further runs under jitter, the race step 70, and the extended suite one whole run and parts
on two cores and under jitter. A test that fails once in a hundred plain runs could still hide behind these counts.

## The race detector

It reported nothing in five runs of all unit tests and one of all end-to-end tests with an instrumented binary. In one
of 12 further runs it slowed the `replica` tests enough for a leader to lose its tenure, so `make test-race` leaves
that package out, as well as `server`, `storage` and `command`, which take 80 to 240 s under it.

## A second rejection: `MOVED` under the race detector

`make test-race` later came to include `server`, and CI failed on `TestSlowReaderIsDisconnectedUnderMemoryPressure`:
a `SET` of 24 MB got `MOVED`. The same reply had been seen once before on an overloaded machine and left untraced, which was the
mistake. The harness discarded the replicas' logs. With them, eight instrumented processes on eight cores failed in
seven, each after `transferring leadership cause=slow_disk`. A write to the log's in-memory file took over 500 ms
under the detector, and the leader handed over as designed. I had guessed a hold that outlasted its deadline, or a pause of the collector.

| Option | Verdict |
| --- | --- |
| One replica in tests that need no follower | Immune, but no longer covers replies that wait for a quorum |
| Follow `MOVED` in the test client | The tests could no longer detect a wrong redirect |
| Ten times the tick interval in tests without faults (`replica.Config.TickFactor`) | Chosen: the replicas, workloads and assertions stay. 24 of 24 runs passed in the setting that failed. |

The two tests of a lost quorum keep the default timeouts. Further runs on an overloaded machine and on two cores found three wrong preconditions:

| Test | Cause | Fix |
| --- | --- | --- |
| `TestRestoreStopsBeforeTheDiskIsExhausted` | It read a periodic sample of the free space directly after enlarging the disk. | It asserts that the refusal ends at once, and waits for the sample. |
| `TestReplicaIsRebuiltOnADiskThatHoldsOneCopy` | Its values were zeros, which a string no longer stores, so the follower caught up from the log. | Random values; it waits for the truncation. |
| `TestReadsShareOneBufferAlsoAcrossSegments` | Segments are prepared in the background, and on two cores only two existed. | Each append waits for the preparation. |

## What remains

Tests without injected faults assume a working machine. A log write that takes 500 ms moves the leadership, by
design, and `TestStagedTables` needs a disk that stores a table of 8 MB on three replicas within 3 s. It failed once on
the capped disk, where the migration correctly fell back to inline chunks. Nodes refuse writes with less than 2 GB
free, which failed two runs after the build cache had filled the disk.

## Wrong guesses

- That the probe was the whole cause of the first failure. Without it, the old test could still have seen fewer than
  five slots with load.
- That CPU starvation would be the best amplifier. Two cores slow everything evenly and exposed nothing.
- That the promise check's fixed seed makes its self-test deterministic. The outcomes of the operations are not.

## Loosened tests, restored

| Commit | Had been loosened | Now |
| --- | --- | --- |
| 038e60a | transactions of redis-py and phpredis were retried until they passed; the check of a forwarded transaction was deleted | both as before; 10 and 25 runs passed at a load average of 95 on 32 cores |
| fcda332 | an incremental backup could have 1/25 of the full one, not 1/100; volumes of 140 MiB, not 134 | the volumes as before (10 runs); for the size see below |
| 685d33b | the workloads of `pointread` were halved | as before |
| 3a72e80 | 500 schedules of overlapping batches, not 1,000 | as before |
| 79a25fb | the slowest request had to exceed 0, not 50 ms | as before; the test had found that `os.clock` was constant |
| 5517dbb | the error of `Prefetch` was discarded | it must be nil, or errno 0 from Pebble's own file on tmpfs |
| 4702ec9 | the simulation ran `trust-disks` for a replica that had stopped cleanly | [as before](bugs/replication/majority-waits-after-clean-stop.md) |
| 726bec4 | the upgrade test was skipped without the released commits | it fails |
| f9c3692 | CI ran 2,000 schedules of the cluster, not 3,000; twelve tests and four fifths of the Raft schedules need the tag `extended` | 3,000; the tag stays, and CI sets it |
| 02c3cc9 | the test that batches do not overlap on a slow disk was removed with that rule | not restored: the rule concerned only speed. The bound on batches in flight and their linearizability are tested |
| several | four tests were skipped in CI for lack of a flag or of Redis 8.8 | they run with default inputs |

The old bound of the incremental backup fails every time: it has 52 bytes of data and an index of 169,440, which is 1/69 of the
compressed full backup. The test now bounds the copied data to 1,000 bytes, and the total to 1/100 of the uncompressed records.

## A transfer directly after the start

`TestRedirectAfterFailoverMeansNotExecuted` failed once under `-race`: its redirect named the old leader. A new group commits the cluster version as a membership entry, and Raft
lets no replica campaign before it has applied that. The test's transfer arrived first, was repeated after a tick of 700 ms, and so outlasted the hold of 450 ms, after which that redirect is correct.
The server's test harness now waits for that entry on every replica. The assertions are unchanged, and 480 runs on eight overloaded cores passed.

## A forced recovery during a slow election

`TestForceRecoveryIsRefusedDuringAnElection` failed once under `-race` on an overloaded machine. Its output was not kept. It did not fail in 185 runs of 24 processes on eight cores.
The likely cause was in the product: `ForceRecovery` gave an intact quorum 3 s to elect a leader, and then proceeded. [It now refuses](bugs/recovery/forced-recovery-overrides-majority.md).

## A third rejection: a stream of cluster-wide messages

CI refused work after 0.3.0 because `TestAnnouncementReplacesTheStreamToAnEarlierProcess` timed out. On that code, each of four series of 3,000 to 6,000 runs under load had the failure.
In three traces the publisher replaced its stream correctly, but its queue was already empty: the messages had gone to the earlier process. By the code, a publisher starts sending once
one controller knows it, so a new subscriber can hear from a majority that does not, and report its subscription before it has announced itself.
That registry is not in the product, so the cause does not apply. [The half-open link of a follower](bugs/requests/half-open-link-stops-follower-reads.md) had another.

## A fourth rejection: a full disk

CI refused a5c1d32 with 14 failed tests. The only failure whose output was kept was an import that the destination refused, because the machine's disk had reached the reserve.
A build cache of 36 GB had left about 21 GB free before the run. The other 13 tests also import tables or rebuild replicas, so the same cause is likely, but not shown.
With 80 GB free, the same commit passed under a load average of up to 310. Its temporary directories took up to 13.7 GB, sampled every 5 s, and the build cache grows beside them.
The testing page now states the space that a run needs.

## A port that is the prefix of another

`TestFinishChecksTheSourceAfterAPartialRelease` once got a malformed reply from its proxy on port 45505. The proxy replaced the nodes' addresses as plain text, twice.
For a node on port 4550, the second pass matches the proxy's own address and lengthens a bulk string. The proxy now matches whole ports.

## Two tests that measured the available CPU

Both failed at a load average above 400. `TestFullStoreFreesTheSpaceOfDeletedKeys` counted its own compactions toward its timeout of 20 s. Under the race detector with a quarter of a core,
the same one to four calls took 12 to 18 s. Under the race detector it now counts only its waits. An independent check showed that this misses a slow compaction, so the ordinary build, which CI also runs, keeps the whole limit.
That check also found that the test passes without `reclaimSpace`: it flushes its deletes itself, and `runGarbageCompactions` compacts a full disk too.
Two other tests fail without `reclaimSpace`, but none in the package did without its checkpoint on a full disk. `TestFullStoreWritesACheckpointForAFewDeletes` now does.

A case of `TestLuaEdgeCasesMatchValkey` fills an array of a million elements and reached the script time limit, which that test does not examine.

## Four timeouts on a starved machine

A full run of 11d80e44 failed at a load average of 150 to 200, with 41% steal time in one sample:

| Test | Output |
| --- | --- |
| `TestRollingUpgradeFromRelease030UnderMigrations` | The last script, which writes 10 MB, got `i/o timeout` from a leader that logged nothing. |
| `TestLaggingFollowerCatchesUpBySnapshot` and `TestSnapshotSurvivesABrokenTransferAndACrashAfterRestore`, under `-race` | `timed out waiting until the leader has truncated its log`, in the same minute |
| `TestFollowerRedirectsReadsAndForwardsKeylessCommands`, under `-race` | A forwarded `DBSIZE` got `UNKNOWNOUTCOME` at its deadline. |

Starvation is the likely cause, but is not proven: a stall in the product is not ruled out for the first. No test has changed. `.ci/run` now runs two stages at once on 32 cores, instead of six.

## Failures that depended on the seed

A seed gives the same schedule only on one commit, so a failure of one seed in ten is a flaky test across commits.

| Test | Cause | Change |
| --- | --- | --- |
| `TestSlowPipelineEndsAtItsDeadlineWithTrueOutcomes`, 1 of 12 seeds | A bug of the product. The rest of a pipeline is a new call, whose fence got an eighth of the remaining time, which tends to zero. The write then had an unknown outcome without any fault. | Every fence gets at least 75 ms. `TestWriteSubmittedJustBeforeItsDeadlineGetsTimeForItsFence` fails without that. |
| `TestSimulation`, 1 of 3,000 schedules | The injector panicked, because it aimed a power loss at a router. The first guess, a leader that had become a spare, was wrong. | A fault that needs a replica goes to the last leader. [A check](check-of-changed-tests-machines.md) accepted this. |
| The mutant "a silent controller is not named" survived on one commit | Not examined. Other mechanisms also deliver the map, and may be fast enough in some schedules. | Each mutant of the control plane gets up to five seeds. [A check](check-of-changed-tests-machines.md) accepted this. |

## A value that was committed after the final read

`TestRandomFaultsUnderLoad` once reported a lost value in real time. The test reads the values, and then kills the nodes one by one. Its log ends with an election
1 ms after the first kill, and each new leader proposed once before it looked at the stop. With 500 ms between the kills, 10 of 24 seeds failed that way,
and none once no proposal follows the stop. An independent reading found the new test as strict. The log of the first failure lacks the value's index, so it is no proof by itself.

## A fifth rejection: two runs of a seed differed

CI refused ca1d9ba3 because two runs of seed 17 had different traces. The product resolves its directories with `filepath.EvalSymlinks`, and a schedule's directory is `/dev/fd/3`, whose
link leads through `/proc/PID`. The digit count of that PID changed the sizes of a few strings, and so the addresses of later allocations, which order a map with pointer keys.
In a PID namespace, seed 17 gave one trace each for PIDs of three, four and five digits. So two runs differ only if the machine's PIDs gain a digit or wrap between them, which load makes more likely.
The output of CI had no trace, so this is the only cause found that fits, not a proof. The test now prints the first differing lines.

`strace` listed the other inputs of a schedule, and a temporary build appended the count of allocations, two fresh addresses and a random number to each trace:

| Input | Seen | Fix |
| --- | --- | --- |
| The PID and the real directory | above | `os.Lstat` reports no link for `/dev/fd` and `/dev/fd/3`. Each schedule checks that. |
| A temporary file in `/tmp`, whose name depends on the seed | probably the 3 of 48 concurrent pairs of seed 17 that diverged at a restore of tags | `TMPDIR` is the schedule's directory. |
| The random address of a mapping, which is a key of a map in `unix.Mmap` | two more allocations in 1 of 1,600 pairs, with equal traces; the sizes fit that map's growth | The mappings get consecutive addresses. |
| Inode numbers in the names of the undo log | by reading | a fixed width |
| The thread's CPU clock, and `getrandom` | in `strace` | 0, and the seed's bytes |

After these fixes, 1,600 of 1,600 pairs were equal in their traces and in those numbers, at a load average of 120 to 250.

Wrong guesses: the collector, `sync.Pool` and finalizers, which a schedule does not have; and that the collision in `/tmp`, which showed first, was the failure of CI, where the two runs are consecutive.

## A replica of Valkey left its shard

`node_redis_fails_commands_at_handover` failed its set-up on Valkey in 7 of 16 attempts, and once in all three attempts of CI. `CLUSTER NODES` showed that its successor had become the primary of a voter's slot:
Valkey moves a spare replica to a primary that has none. A migration barrier prevents that. The error of a failed set-up now has the reply and the nodes.

## Thirteen causes in 0.5.0

An independent study ran the tests of e90286d8 at a load average of 100, with three to five test processes on two cores. None of its failures was a bug of the product.

| Test | Cause | Change |
| --- | --- | --- |
| `TestSpoolEndsAlthoughTheRecipientKeepsLagging` (4 of 6 hung, one at 41 GB) | Its loop ended only at a lag that a slow writer never builds. | It also ends with the spool, and fails after 2,000 values. |
| `TestStreamThatIsBehindEndsOnlyTheSubscriptionsOfItsBusyChannel` (6 of 6) | `TCP_USER_TIMEOUT` also applies to a full receive window, and closed the unread stream after 2 s. | The test turns that timeout off. `TestNodeClosesAStreamWhosePacketsAreLost` covers it. |
| `TestWaitersThatNeverPopDelayTheirSuccessorOnlyBriefly` (6 of 6) | The node rightly refused a part of a burst of 2,000 waits. | They arrive in batches of 100, and each must wait. |
| `TestSimulation/deterministic` (6 of 6 with an archive) | The name of a schedule's directory reached the catalog. | [See above](#a-fifth-rejection-two-runs-of-a-seed-differed). 40 pairs are compared. |
| The router's tests that pause a shard | A node answered 63 of 900 pings that were sent after `SIGSTOP`. | `Pause` waits until every thread has stopped. |
| Four tests of the router's durations | Under the race detector a duration includes the wait for a processor. | The unchanged limits are checked on virtual time, in `test-units`. Outcomes and the lower bound are checked in both. |
| `TestLargeReplyOutlastsTheFailureOfItsNode`, and users of `commitValues`, `HandOver` and `delaySweeper` | Loops without a bound. | Each has one, and `test-race` ends after 45 minutes. |
| Two tests that return the leadership | They alternated between two nodes, and would never reach the third. | One transfer names the node. |
| Two tests of `WATCH` and expiry | They assumed that `WATCH` runs within 50 ms. | They repeat until the key still exists after it. |
| `TestNodeClients` | Parallel tests ran `npm install` in one directory, and a hang was reported as a kill. | One installation, and a message that names the hang. |
| `TestChaosHistoriesKeepPromises` | A node's shard was derived from the nodes that had been contacted. | It is derived from the port. |

## A lock that waited without end

CI refused 1a72319d because a client of `TestFrameworksRunThroughCutoversAndAFailover` was killed after 90 s. The output lists the rounds of the five other frameworks, so it was rueidislock,
and the first migration began only after the kill, so no fault was involved.

The library gives each attempt 20 ms. After a timeout it deletes its own keys and waits for an invalidation, which `NOLOOP` suppresses, and which is not due either if the other holder has already left.
Against one Valkey 9.1 that was paused for 80 ms at a time, it hung in 3 of 3 runs, after 12 to 141 rounds. With a timeout of a minute it completed all 582 rounds, and 2,867 against that build of slotkv.

## Two tests whose workload did not reach their case

`TestSlowReadersOfSmallRepliesCountAgainstTheBudget` failed 4 of 180 runs. Beside two stalled readers a third got `OOM`, the 995 short refusals of its pipeline fit the socket, and it rightly stayed
connected. The readers now stall one after another, so each must be disconnected for its own charge.

The tests of stock clients under overload require a pipeline that is refused in its middle. Since a [started pipeline keeps its turn](bugs/requests/pipeline-waits-add-up.md) for 16 turns, one of 8 commands never is. They have 24.

## One sample of the memory audit

`TestEveryCommandStaysWithinTheMemoryBudget` once measured 53 MB for an `XCLAIM` whose bound is otherwise 5.05 MB (3 of 3). The probe counts every allocation of the process between two samples,
and that shape runs longest, with 499 samples and 2 GB of garbage. Background work of the store is the likely cause, but **was not shown**.

A shape above the limit is now measured a second time. That missed a buffer which only a first run allocates, so [it now drops the buffers first](check-of-changed-tests-0.6.0.md#a-second-check-of-five-changes).

## A history that exhausted the checker

Seed 2467 of dba2b5cf ended at the simulation's memory limit, in the search for a linearization. One group had 21 writes with an unknown outcome, and its strings were read only at the end.
A separate checker showed that the history was linearizable, in 161,000 states. The search now keeps one state for all values that no reply has. That can accept no invalid history, and a rejected one is searched again without it.
That alone did not suffice, because the simulation has no garbage collector. The search now keeps its temporary states on the stack.

Seed 1245 of c8d9ada4 reached the same limit of 3 GiB. Its history was linearizable in 896,404 states, which is within the search's own bound of 3 million. A search of over 100,000 states may now use 16 GiB.
An independent reader found that the higher limit then also covered the product's later work. It now ends with the search.

## A refusal before the overload began

`TestOverloadCountsRefusalsAndPoolTimeouts` once counted a refusal on the other slots, at a load average of 250. By reading, an operation on the hot slot had been sent before the scenario excluded it.
The fake server now leaves the first 20 calls alone. That makes the race unlikely, and not impossible.

## A sixth rejection: credentials that the fake nodes refuse

CI refused 9a5c8914 for `TestPrincipalIsDroppedWithItsLastHolder`, which failed 238 of 40,000 runs on several threads and none of 20,000 on one. The product was right.
The client's first dial runs in the background with the latest credentials. The test had invented passwords, so the fake node denied one, and the client dropped that entry.
The test now varies the user name, which the node accepts, and waits for the dial. 60,000 runs passed.

The search that followed ran at a load average of 100 to 320 on 24 cores:

| Test | Seen | Cause | Change |
| --- | --- | --- | --- |
| `TestLargeRequestIsRefusedWhenItsMemoryComesTooLate` | 1 of 52, under `-race` | It expected a credit as the next frame, but a node sends its shard's state at any time. | It skips those frames, and so does `TestLargePayloadsTravelInChunksWithinTheirCredit`. |
| `TestHandshakeThatSendsSingleBytesExcludesNoOther` | once, on one thread | After a stall, the next handshake has 100 ms. Its client was cut off, by reading for that reason. | It repeats a handshake that failed after 100 ms or more. An earlier failure still fails the test. |
| `TestPollsPassLargeMessagesWithinClientMemory` | once, under `-race` | One deadline of 60 s covered all requests of a connection. The test had needed 33 s in another run. | The deadline is 5 minutes in real time, and unchanged on virtual time. |
| `TestStarvedRouterDoesNotLimitItsStream` | by reading | It set a field without its mutex, which a background probe could clear. | It waits for the probe, and locks. |
| `TestRandomFaultsUnderLoad` | once, under `-race` on one thread beside four other tests | Seeds did not regain their voters in 30 s. Starvation is likely, but **was not shown**. | None. |

Most quick tests of the shard client ran 1,000 times or more, and those of the server under `-race` only tens of times. The tests that had changed since 615a4925 in the router, the server and five packages of
simulated clusters passed on four more seeds. Those of the importer and of upgrades passed three times. The tests of clients and of chaos were not repeated.

## A seventh rejection: a script beyond the time limit

CI refused 01efb27a in `TestKnownBugsFailAsExpected`. The part of the output that it kept did not name the script. The likely one is `long_script_blocks_its_tag`, whose set-up had failed in five of six attempts in two local runs.
It measured a loop until that took a second, which is the default time limit of scripts. That limit could also make `long_script_is_refused_at_failover` report the wrong error as its bug.
Both now start their nodes with `--script-time-limit 60s`, and each showed its bug in five of five runs.

Sixteen scripts run at once, and some overload the machine on purpose. A script whose test would fail after three attempts now gets two more while no other runs. That applies only to expected failures; a regression test still has one attempt.

## Simulated tests depend on their directory

A simulated test repeats exactly for one binary, seed, list of flags and length of `TMPDIR`. A change of any of them is another schedule, so a test that fails on some seeds can fail after any commit. A run with a longer `TMPDIR` found two:

- `TestLostManifestSuffixNeverUndoesARestoreOfRelease020` failed on 7 of 20 seeds, only because no prefix had needed the comparison. Pebble writes the MANIFEST's last two records in either order, and one order has no such prefix.
  The test now repeats its sweep, with all its checks, until it has met the other order, at most 12 times. 12 seeds passed.
- `TestCutoverOfAnOverloadedShardPausesWritesForAtMost500Milliseconds` showed [a bug](bugs/migration/progress-resets-ack-timeout.md). It is unchanged, and still misses its bound on some seeds.

## A gap of the archive after the failure of its last log holder

One schedule failed with a gap in the archive. During an outage of the archive, two replicas had the unarchived entries. An operator replaced one of them, the other
died 40 ms after that transfer began, and the repair replaced it three seconds later. The manual names this gap, and no rule can prevent it: the second replica could also have died just after the first one's removal.
The checker lacked the case. It now excuses a gap if a leader reports that it replaces a dead log holder, and the injector has that very process down. So the mutant that removes a running holder is not excused.
[A check](check-of-pops-hold-and-gate.md) found the first form too wide. The exemption now also requires that the process was not yet down when a running replica's replacement began.

## The time of an isolated node that was still starting

One of 3,000 schedules isolated a zone 50 ms after one of its nodes had restarted, and then stepped its clock by a day. The node was still opening its store and had never compared its clock,
so it answered `TIME` by its wall clock. The check means to require that a node keeps the agreed time, and took a right answer before the step as proof that the node had one.
It now applies exactly to the processes whose clock has been confirmed. A first form used the opening of the replica instead, which an independent reader found less strict, and it proposed this one.
An isolated node cannot lead, so no key expired, but a client that derives `EXAT` from that reply would expire keys early. Refusing `TIME` without an agreed time would be the better behavior, and is not built.
