# Check of the tests that changed for 0.6.0

An independent checker, who wrote none of the changes, read every change to an existing test, checker, mutant and simulator file since e90286d8.

## Changes that accepted more

| Test | What it had lost | Result |
| --- | --- | --- |
| Simulation, a router's outcomes | A write whose reply was lost on a half-closed connection could take effect at any later time. | Restored: it must precede the close. |
| Simulation, the archive | Any time could be inexact. | Restored: in every schedule, each inexact range needs a leader that logged an unconfirmed clock in it, and must end within 5 s of the faults. None of 230 schedules had such a range. A mutant adds one. |
| Mutant "a retiring leader stays in its group" | It moved to the joint change, and left the single change of an upgrade without a mutant. | Restored in the Raft core. |
| `TestLargeWritesWaitWhileTheirQueueAdvances` | Its replacement passes if one of 48 writes succeeds. | `TestQueueOfLargeWritesSucceedsWithinALongTimeout` requires all. The old timeout of 500 ms required the bug. |
| `TestNodesCheckTheUsersOfARouterWithoutCredentials` | The removed users sent no command. | Restored: each is refused or unanswered, and changes nothing. |
| `TestRemovedShardArchivesItsLastChanges` | The nodes restarted before they had to be spares. | Restored: the restart follows. |
| `TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes` | No `RedisCluster` object is used again after its rollback, which now closes its connection. | **Weaker.** |
| `TestSlowReadersOfSmallRepliesCountAgainstTheBudget` | Its readers stall one at a time. | **Weaker**, with need: concurrent readers may rightly get `OOM`. |
| Four limits of the router's durations | They apply only on virtual time, with the same values. | **Weaker** in real time, with need. |
| `short_scripts_wait_for_seconds.py` | Its bug is fixed, and its regression test has 300 connections on virtual time instead of 1,500 real ones. | No test has the real load. |

## Changes that are as strict or stricter

| Change | Reason |
| --- | --- |
| Simulation: gaps of messages and of the archive, clean reboot, 40 compared pairs | Excuses and waits are gone. |
| Simulation: a repeated `DBSIZE` | Only a key that has expired meanwhile causes a repetition, and the last comparison is exact. |
| `TestLaggingLearnerReplacesOnlyASilentVoter` | Its run at version 5 has the old assertion. |
| Fences without a payload, pipelines of 24, waits in batches, expiry after `WATCH`, named successors, any first controller | The set-up reaches the same case, and the assertions are unchanged. |
| Expected failures, mutants of the control plane, the chaos checker | Each now needs evidence that it can fail. |
| Versions, texts, 263 MiB, renamed fields, the importer's scripted source, the simulator's patches | They follow the product, or remove the machine's state. |

## New tests

Thirteen were run with their fix undone. Twelve failed. `TestFinishNoticesASourceWithFewWrites` passed on a loaded machine, because it counted from the command's start.
It now counts from the start of the snapshot, and failed 3 of 3 runs without the fix.

| Risk in real time | Change |
| --- | --- |
| Tests of handovers, revocation, `WATCH` and invalidations depended on the router's timeout of 1.8 s. | They have a long timeout, which the successor of a handover inherits. |
| Three tests need a timeout of the product, or took 23 of their 60 s under the race detector. | They run on virtual time only. |
| Two tests assumed that a pop had blocked, or that a pattern was removed. | They wait for it. |
| `TestConcurrentSalesSellOneItemOnce` and three others could wait without end. | Each has a bound. |

## The changes after 615a4925

The tester of each group of fixes read its changes to existing tests. Those that are not listed are as strict or stricter.

| Test | What it had lost | Result |
| --- | --- | --- |
| `TestQueuedMessageIsChargedAndDoesNotRetainItsPoll` | A new test overwrote its file. | Restored. `TestBugEntriesNameExistingTests` noticed it too. |
| The importer's rejected payloads | A deletion of scripts became legal. | Replaced by `TestImportThatDoesNotStageDeletesNoScript`. |
| Simulation, the archive | A last range that was wholly inexact passed. | Restored, without a mutant or a second check. An inexact start is still **weaker**: any earlier unconfirmed term excuses it. |
| `TestEveryCommandStaysWithinTheMemoryBudget` | It measures a peak above the limit again. | **Weaker**: an allocation at only a command's first run passes. |
| The scripts of queued replies, of overload, of a failed `WATCH` and of `UNSUBSCRIBE` | Tests on virtual time replaced them. | **Weaker**: no test has real clients on a slow link, or starved shards. |
| phpredis's rollback | It expects the disconnect that now follows, and no longer `EXECABORT`. Only `echo_check_liveness=0` runs. | **Weaker**: a crash would pass too. |
| Mutant "a command overtakes a dropped predecessor" | Since 60c266b8 the overtaken command gets `UNKNOWNOUTCOME`, so none of 3,000 schedules failed. The mutant now removes that guard too. | **Weaker**, and unchecked: the simulation no longer notices the loss of the first guard alone. |
| `spec/clean_stop.pml` | Nothing, but it has one process, and so missed a copy beside a paused one. | Only a unit test covers that. |

## A second check of five changes

A reader who wrote none of them checked these, and wrote the stricter forms.

| Change | Verdict | Result |
| --- | --- | --- |
| The mutant of a dropped predecessor | Weaker. No test reached the check in `runRequest`; one tested only `BlocksSuccessor` itself. | Restored. Without that guard alone, `TestCommandOfANewLeaderTermDoesNotOvertakeItsDroppedPredecessor` finds only the second element in its list. Without the other alone, `TestReadIsNotRefusedIfALaterWriteOfItsPipelineMayCommit` fails. |
| [The merged states of the simulation's checker](flaky-tests.md#a-history-that-exhausted-the-checker) | As strict, by reading. Merging changes only the key of `visited`, whose hit returns false. An accepted order has passed the model with the real values, and an exhausted search still fails. | Unchanged. |
| The memory audit that measures twice | Weaker. It passed with a buffer of 40 MiB that `BITCOUNT` allocates once and keeps. | The second measurement has a new executor and empty pools, and fails with that buffer. A cache of the store or of the process, such as that of compiled scripts, can still hide an allocation. |
| The inexact start of the archive | Weaker. A term from the cluster's first election excused it, and so did a term in a schedule without a restart or a spare. | Neither counts now, so the check is at least as strict as the one that it replaced. After pruning or a gap, any earlier unconfirmed term of the faults still excuses the start, because no log has the time of a confirmation. |
| phpredis's rollback | A crash does not pass: the next requests need the same process, and their `INCR` fails if a `SET` has survived. `TestPHPRedisWaitsForNothingAfterAnErrorOfExec` checks the text `EXECABORT`. The pool's default setting was lost. | The pooled rollback runs with both settings. |

## A second check, at e584f0b3

Another independent reader judged five changes.

| Change | Verdict |
| --- | --- |
| `TestCycleOfYieldsEndsAfterTheStallThatCausedIt` became `TestOnlyAnUnlinkedWaiterPassesAStalledOne`. | The old test required the wrong order, and a cycle that a timeout ended. The new one requires that none forms. It allowed 100 yield limits for passing a stalled waiter, and has the old two again. |
| `TestLargeWritesWaitWhileTheirQueueAdvances` became two tests. | It required answers after the timeout, which made clients resend. All 48 writes must still succeed within a long timeout, but on virtual time only. |
| `TestNewClusterGetsTheRequiredWatchesThatFollowedTheBase` became `TestNewClusterGetsTheRequiredWatchesOfItsTime`. | Stricter: it has no wait of 7 s, and an earlier time must lack the pattern. |
| `SCRIPT SHOW` left `TestFetchOfTheMapCountsAgainstTheTimeoutOfItsCommand`. | Weaker, and restored. The command answers `NOSCRIPT`, but waits for the silent shard. Without its shared deadline it takes 2.3 s, and the test fails. |
| The simulation's higher memory limit ends with a large search. | Stricter than before. Only the checker's own memory is excused, and its bound of 3 million states is unchanged. With 20 states as the threshold, 12 schedules and 4 compared pairs passed. |
