# Overloaded leaders that shared a core handed over to followers on the same core

**Found by** an independent test of load and overload. Twelve shards on one core began 17 to 22 handovers in 25 s, and each fenced the writes in flight.

**Cause.** Both rules for `slow_cpu` excused a delay only if the process used a quarter of a core. No leader gets that once more than four are busy on one.

**Fix.** A delay also counts as the leader's own if 32 requests have queued at once and its CPU usage is a quarter above its baseline. A starved machine queues requests too, but gives the
process no more CPU time than before. The rule for late ticks waits for one window of that comparison. Such windows with late timers do not raise the baseline, which would otherwise reach the overload's usage within seconds.

**Cost.** A starved leader with a backlog hands over up to 1 s later. One whose machine becomes slow during an overload stays while it gets more CPU time than it used before that overload.

**A nearly full core.** Nodes whose core was already three quarters busy gain too little CPU time from an overload. The finder's script with twenty shards showed that:

| Required usage | Handovers in each run | Time to the handover of a lone leader that is paused for 80 of every 160 ms |
| --- | --- | --- |
| 125% of the baseline | 4, 9; earlier 2, 2, 15 | 4.3 to 10.4 s |
| 100% | 0 | not measured |
| 110% | 0, 2, 2 | 6.8 to over 14 s |
| **100% if a peer's timers are 5 ms late too, and otherwise 125%** | 1, 2, 2, 2 | not measured; its rule is unchanged |

**What remains.** One or two of twenty such shards still hand over.

**Test.** `TestSmallRiseOfCPUUsageExplainsDelaysOnlyIfAPeerIsLateToo` (removed in d18116e9), and `TestBacklogOnASharedCoreExplainsDelaysOnlyWithHigherCPUUsage` (removed in d18116e9) in `internal/raft/core`. On a shared machine, the finder's script showed 9 and 0 handovers in two runs before the fix, and none in two after it.
