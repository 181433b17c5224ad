# Check of the client tests that changed for 0.5.0

Deleting the [rules for single libraries](rules-for-single-libraries.md) and [popping at the push](routed-blocking-commands.md) removed or changed tests.
Someone who wrote none of these changes compared each test with 59609b9a. The question: does a behavior that still exists lose a check?
The verdicts come from reading the differences and the code. Only the restored tests were run.

## Weaker, and restored

| Change | What was lost | Restored by |
| --- | --- | --- |
| In the simulation, every transaction with a lost reply could apply at any later time. | The bound that it applies before the disconnect. A node answers `EXEC` with a disconnect only if it is not pipelined, which in the simulation needs a split write. | `recordLostReply` leaves only split writes open-ended. 200 schedules pass. |
| `TestForwardedTransactionIsAllOrNothing` was removed. | A forwarded write whose reply is too large must be rolled back. Commands under `WATCH` still take that path. | `TestForwardedWriteWithTooLargeAReplyIsRolledBack` |
| `TestForwardedPipelineOvertakesNoBlockedClient` was removed. | The same order holds for commands that are forwarded under `WATCH`. | `TestForwardedCommandOvertakesNoBlockedClient`. `TestForwardedCommandOvertakesNoStreamReader` followed later. |

## Weaker, because a rule was deleted

| Test | Deleted rule | What still holds |
| --- | --- | --- |
| The other server tests that 95bd76b0 removed | forwarding of unwatched transactions and of pipelines, its suspension, `ASK`, the expiry of watches, the wait for node-redis | Permissions, malformed requests, disconnects, order, handovers and stops are tested under `WATCH`. `TestUnwatchedTransactionIsNeverForwarded` covers the former bypasses of a watch. Both tests of the leader ping returned in 0218e914. |
| `TestDetectProfile` | two behaviors and the detection by `INFO` | The other rows are unchanged. |
| ioredis's long pipelines | forwarding of pipelines | Both still require the refusal of a command that would overtake a redirected one. |
| `TestPHPRedisWaitsForNothingAfterAnErrorOfExec` | forwarding of transactions | The leader's case is unchanged, and now follows a pipeline. |
| `TestTransactionsOfRedisPyAndPHPRedisGetNoRedirect` | the same | The assertions are unchanged, through a router. |
| `read_overtakes_write_after_cutover` | forwarding of pipelines | It accepts a failed last read only directly with follower reads, and never a stale one. That pipeline worked in 0.4.0 without a fault, so the change needs its upgrade step. |

## As strict or stricter

| Test | Reason |
| --- | --- |
| Watch tests | They expect an error and a null `EXEC` where a redirect could drop the watch. |
| `TestForwardedScriptPublishes` | It still requires no message after a rollback, and one after a commit. |
| `TestConnectionStateAcrossValkeyMigrationCommand` | It expects the exact `MOVED`, and that the key is absent. |
| The simulation's split pipeline | It reaches the same guard through `WATCH`, and keeps its mutant. It skips more draws, because it needs two slots with different fixed owners. |
| 13 scripts of `test/knownbugs` through a router | These runs are additional, and none of the 13 left the tables of direct runs. Two other scripts no longer run with `--require-watch`, but must now pass without it. |
| `watch_lost_after_follower_redirect` | The direct set-up is unchanged. A router lists no replica, so the routed run shows only that the watch survives the cutover. |
| `TestPushWakesTheRoutedWaitersInTheOrderOfTheirRanks` | It checks which element each waiter gets, with a fenced and a direct waiter. |
| `TestRoutedStreamReadsWaitForNewEntries` | It checks the entries instead of an empty wakeup. |
| `TestBlockedPopWithoutAReachableShardGetsAnErrorInsteadOfNull` | A waiting pop can now commit on the node, so `UNAVAILABLE` would be a wrong answer. The test is as strict, but the client learns less: `UNKNOWNOUTCOME`. A blocked read still gets `UNAVAILABLE`. |
| `TestRedirectEndsOnAConnectionThatIsNeverIdle` | Its former input always ended inside a command, which now keeps the barrier by design. It still requires the barrier to end under a constant backlog. |
| `TestWarmRequestPathDoesNotAllocate` | The bound is unchanged, and `EXISTS` also reads the store. It no longer bounds the allocations of `SPUBLISH`. |
| The simulation's check for gaps in an archive | The threshold of 1,500 entries is unchanged. It exempts more schedules, but only those in which the first replica understated the length of the log. |
