# Short bursts start an urgent plan after the load has ended (open)

**Found by** an independent test of the fix for periodic loads, which has caused it. Three bursts of 1 s within 9 s moved 3,945 slots of an idle cluster.

**Cause.** The rule accepts 12 s above the threshold, and the averages extend any activity by 6 s.

**Not attempted.**

**Test.** The known bug `ended_bursts_start_plan`.
