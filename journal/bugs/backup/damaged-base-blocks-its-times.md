# A damaged base made listed times unrestorable although an earlier base covered them (partly fixed)

**Found by** a review of the documented limits.

**How it showed.** After one file of a base was truncated, every restore up to the next base failed, for up to a day of listed times.

**Cause.** A plan avoided a base that lacked a file, but not one whose contents were wrong.

**Fix.** The check before a restore plans again without a damaged base, and reserves the time before it against pruning.

**What remains.** A damaged segment, or the earliest base, still fails the restore of a listed time, before any change. No listing can exclude that, because a file can be damaged after its last read.
A periodic read would only shorten the delay. To beat the daily renewal it must read each shard's base and log several times a day, so it was not built. `--dry-run` is that read.

**Tried.** An audit that reads every segment, and lists a damaged one as lost, passes `damaged_segment_stays_listed`. For one hour of a log of 200 KB/s (720 segments) in the page cache, it took 1.3, 1.8 and 1.3 s instead of 2 to 5 ms.
For the default week that is 120 GB and about 4 minutes on each leader, at every `archive status` and every 30 minutes. It was undone. Reading each segment only once would miss the script's damage, which follows the first audit.

**Test.** `TestEarlierBaseReplacesADamagedOne` in `test/archive`.
