# One wrong clock and one slow answer shifted the commit timestamps

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With the leader's clock 3 s ahead and one peer paused for 1.8 s, a restore lacked 25 of 100 acknowledged writes. A busy machine did the same on a smaller scale.

**Cause.** Each answer counted as the offset nearest to the node's own wall clock. For a wrong clock that is off by the delay of the request, and the slowest answer became the median.

**Fix.** An answer is a range of offsets, and counts as the one nearest to the confirmed time. A slow probe is repeated, and a round trip of 500 ms is no answer.

**Cost.** Up to three probes for each peer where a round trip exceeds 1 ms. A node that starts with a wrong clock is still off by up to its best round trip.

**Test.** `TestSlowAnswerToAProbeAdmitsNoPartOfAWrongClock` in `test/archive`.
