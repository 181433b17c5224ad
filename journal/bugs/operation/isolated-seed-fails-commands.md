# Commands failed while their first seed reached no controller

**Found by** an independent test of the operator's tools.

**How it showed.** `backup`, `restore`, `verify`, `migrate` and `ok-to-stop` failed after 25 s, beside two healthy seeds.

**Cause.** Only later calls moved to the next seed.

**Fix.** The same call tries up to three such seeds. Cost: without any controller, a command with three seeds fails after 75 s.

**Test.** `TestClientLeavesASeedThatReachesNoController`.
