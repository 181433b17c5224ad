# Short bursts start an urgent plan after the load has ended

**Found by** an independent test of the fix for periodic loads, which has caused it. Three bursts of 1 s within 9 s moved 3,945 slots of an idle cluster.

**Cause.** The rule accepts 12 s above the threshold, and the averages extend any activity by 6 s.

**Fix.** After those 12 s, only a rise of the load by a quarter makes an event, and the next fall ends it. An average rises only while requests arrive.

**Cost.** A periodic load is relieved up to one period later. No rule can be faster, because until its next tick it equals bursts that have ended. `TestTicksOnTopOfAMildImbalanceStartAPlan` therefore allows 16 s instead of 12.

**A regression,** found by a test of that fix: a load with a period of 8 s got its plan after up to 44 s instead of 14 s. Its falls were exactly 6 s apart, so each counted as the end of a steady event,
and restarted the 12 s. That now takes an earlier decision that saw the load steady.

**Test.** "three bursts of 1 s" and "a load with a period of 8 s" in `TestOnlyALoadThatLastsOnOneShardIsAnEvent`.
