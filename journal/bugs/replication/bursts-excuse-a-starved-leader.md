# A starved leader stayed if its light load had bursts

**Found by** an independent test of the [fix for handovers under overload](overload-causes-handovers.md), which had caused it. 100 requests at once, twice a second, were enough.

**Cause.** No window with a backlog raised the baseline, which so stayed at the usage of an idle process. Any later delay then looked like the leader's own overload.

**Fix.** Such a window is omitted only if the leader's timers were late in it.

**Cost.** The punctual windows of an overload raise the baseline too.

**Test.** `TestBacklogsWithoutDelaysRaiseTheBaseline` (removed in d18116e9).
