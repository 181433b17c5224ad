# Independent check of the tests on virtual time

Five tests had become weaker on virtual time and run in real time again, and the runner hid no failure in a trial.

## Method

The check read `testutil/simulator`, `clustertest` and the Makefile. It searched the 646 test functions of the 13 moved packages for bounds on time
and memory, concurrent workers and socket options, and read about 30 of them. Then it broke eight guards of the product, one at a time, and ran each
guard's test with and without `-real-time`. The sample favors suspects, so it gives no rate for the other tests.

## Mutants

Each virtual run has its own seed. To save time, the harnesses' timeouts were 10 s and 30 s instead of 60 s and 90 s. The three server tests and
the migration test passed with those timeouts and no mutant.

| Mutant | Test | Failed runs, virtual | Failed runs, real |
| --- | --- | --- | --- |
| A transaction takes no tag lock | `TestConcurrentTagsKeepTransactionsAndCountersExact` | **0 of 3** | 2 of 2 |
| A write ignores a multi-entry write of its keys | `TestMultiEntryWritesAreIsolatedFromConcurrentCommands` | **4 of 10**, not the default seed | 10 of 10 |
| A short read counts as a drained socket | `TestHalfClosedClientGetsRepliesAndEndOfFile` | **0 of 3** | 3 of 3 |
| `waitForDelivery` ignores an aborted write | `TestCloseDisconnectsAClientThatDoesNotRead` | 1 of 1 | 1 of 1 |
| Unclaimed input has no shared limit | `TestConcurrentLargeTransactionsAllCommit` | 2 of 2 | 2 of 2 |
| A seed gets no probe | `TestClientSendsNoRequestToAPausedSeed` | 1 of 1 | 1 of 1 |
| `UpdateSettings` ignores `Previous` | `TestConcurrentSettingsCommandsDoNotOverwriteEachOther` | 2 of 2 | 2 of 2 |
| The check of the leader's store needs a commit | `TestDamagedReplicaIsRebuiltWhileItsLeaderCannotCommit` | 1 of 1 | 1 of 1 |

## Tests that returned to real time

- The first two of the table need commands that run in parallel. The simulator switches goroutines only where they block.
- The third needs an end of file that arrives with the request. The relay delays the two separately, and a Unix socket has no `TCP_INQ`.
- `TestLargeKeyMovesWhileItIsUpdated` asserts that moving 3 million fields causes no election, which computation cannot cause on virtual time.
- `TestChaosHistoriesKeepPromises` lost the fault `clock-jump`, because `faulthook.ShiftClock` has no effect there.

The last two rest on reading, not on a mutant. `make test-race` had still run the first three in real time; no stage did so for the last two.

## The runner

Temporary tests showed that it reports a failure in a nested, parallel or equally named subtest, in a cleanup and before a skip. It also reports
a panic in a goroutine, `os.Exit(0)`, a deadlock and a skip. `make check` reaches every moved package.

## Remaining limits

- A workload on virtual time does not show that a lock works, unless its holder blocks. Pause points are off in these tests.
- No simulated read takes the `TCP_INQ` path. For the server's other tests, only `make test-race` covers it, so that stage must stay in real time.
- Every stage uses seed 1, so repeated runs of one commit try no new schedule.
- `TestRandomFaultsUnderLoad` runs 24 seeds on virtual time, and only 2 with real threads.
- A loop that never blocks stops the virtual clock, and fails only after 900 CPU seconds.

## Not checked

The bodies of most tests; the fault matrices and `TestStagedTables`, whose real runs log some messages that the simulated ones lack; `internal/router`,
`test/shardstreams` and `test/simulation`. No mutant ran in `raft/replica` or in the recovery, operations, security, monitoring, commands, sortedset and
consistency packages. Twelve tests of the moved packages were removed or renamed along with product changes, and were not reviewed.
