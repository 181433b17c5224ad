# A script that had run for 10 ms blocked its hash tag while it sorted

**Found by** an independent check of [the fix for short scripts](script-sorts-under-tag-lock.md).

**Symptom.** A script made 20,000 calls and then read one page of `HSCAN` from 1.5 million new fields. An `INCR` of another key of the tag took 1.4 s.

**Cause.** A request released its locks for a sort and ran again only within its first 10 ms of work, however long the sort was. Eight deferred disk reads also used up its restarts.

**Fix.** It runs again unless it has already worked about four times as long as the sort takes, and sorts have their own count of restarts. The `INCR` took at most 0.06 s in three runs.

**Cost.** The request repeats its earlier work.

**Test.** `TestRequestSortsUnderItsLocksOnlyAfterFarMoreWorkThanTheSort`.
