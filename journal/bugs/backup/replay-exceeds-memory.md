# A replay took a node to twice its memory

**Found by** an independent test of the archive on real processes.

**How it showed.** A dry run took a serving node with `--memory 256MiB` to 469 MiB.

**Cause.** The number of concurrent fetches followed the size of the last one, so a small segment admitted 32 of 8 MiB each. The queue of the fetches also kept the consumed ones
in its backing array, as the window did with its last changes. The budget alone left 443 MiB, and a window of 8 MiB did not help.

**Fix.** A fetch reads its index, and reserves its bytes from 8 MiB. One that does not fit waits for its turn. Both queues release what they have passed on.

**Cost.** A segment of over 8 MiB is not fetched ahead.

**Test.** `TestSmallSegmentAdmitsNoMoreThanTheBudgetOfLargeOnes` in `internal/node/changelog`; `TestRunOrderedReleasesConsumedResults`.
