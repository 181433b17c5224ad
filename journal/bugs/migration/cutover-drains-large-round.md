# The cutover of an overloaded slot paused writes for up to 1.5 s

**Found by** the test of the [backlog before `Handoff`](cutover-waits-behind-backlog.md). With only that fix, 8 of 12 cutovers of an overloaded slot paused for over 500 ms.

**Cause.** The change stream kept up, but only with rounds of about 700 KB and 300 ms, so no throttle began. The first hold could not drain such a round.
The later ones took it for a slow disk, and raised their timeout to 497, 899 and 1,371 ms.

**Fix.** After a failed hold that followed a round of at least 256 KiB and [200 ms](cutover-throttles-converging-slot.md), the source admits a quarter of the writes to the moving slots. It tries again after 1.5 s, when the rounds are short.
A hold after such a round gets no timeout for slow disks during the first five attempts. Without that rule, one of ten pauses was 522 ms. With it, eleven runs with both shards overloaded had 100 to 474 ms.

**Cost.** Those writes are refused until the cutover, for at most 15 s after each such hold. That also applies on slow disks with such rounds. With `--on-divergence refuse` nothing is throttled, and [the holds stay short](slow-source-prolongs-cutover.md).

**Test.** The cases "moving slot" and "both shards" of `TestCutoverOfAnOverloadedShardPausesWritesForAtMost500Milliseconds` in `test/migration`.
