# A script of under 1 ms extended a router's deadline to 2.6 s

**Found by** an independent stress test. At a failover with syncs of 600 ms, 13 to 17 of 100 calls reached a client timeout of 2 s and applied twice.

**Cause.** Any sign of progress gave a call 1 s more, and the node sent one up to 250 ms after the command had ended.

**Fix.** The node reports no progress after the execution. The router sums each call's own execution and transfer, and extends the deadline only once that has reached 0.9 s.
Adding the work to the deadline was rejected, because 300 ms of work would already pass 2 s. A threshold above 0.9 s would refuse long commands after an ordinary wait in the node's queue.
So a request with 0.9 to 2 s of own work can still be answered after 2 s, if it also waits.

**Cost.** A command that starts more than about 0.5 s after its arrival and is still running at 1.65 s is fenced, and has run in vain. Behind a queue of long commands each would,
so a node then lowers the limit on the wait before a start to a quarter for 10 s.

**Test.** `TestShortCommandWithASlowCommitIsAnsweredByItsDeadline`, `TestOnlyLongWorkOfItsOwnExtendsADeadline`, `TestCommandsMustStartEarlyAfterOneHasRunInVain`.
