# The fault test of WATCH timed out when its load ended

**Found by** one failure of `TestClusterClientsKeepWatchUnderContinuousFaults` whose output was not kept. It passed 51 runs on a busy machine, and failed 2 of 18 while random processes were paused for up to 0.9 s. Neither failure was a lost `WATCH`.

**Causes.** In one, phpredis had crashed with [its known SIGSEGV](../clients/two-redirects-crash-phpredis.md), so its counter stopped. In the other, the leader changed during the overload, whose connections stayed on the former one.

**Fix.** The test restarts phpredis after that signal only, and the overload follows `MOVED`. Its faults, timeouts and checks are unchanged.

**Test.** With the same pauses, 47 of 48 runs passed, through 14 crashes of phpredis, most of them injected. In the other, a pause deposed the leader during `shard transfer-leadership`, which then rightly failed; the test still requires that command to succeed.

`TestFetchEndsBeforeTheAgentOfAStoppingNode` had also failed once without kept output. It passed over 300 runs, 144 of them with such pauses, and is unchanged.
