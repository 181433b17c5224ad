# Commands of over 10 ms starved beside 1,000 concurrent `SCAN`s

**Found by** an independent test of the commands.

**Symptom.** On four processors, a script, a `KEYS` and some of the `SCAN`s got no reply until the load ended after 8 s.

**Cause.** Commands that had run for less than 10 ms had strict priority for the shared processors.

**Fix.** Longer commands get every fourth slice. Under the same load for 15 s, the longest replies took 1.0 s, 4.1 s and 3.1 s.

**Cost.** Commands of 1 to 10 ms lose up to a quarter of the processors while longer ones wait.

**Test.** `TestShortWorkDoesNotStarveLongWork` (removed in 6db0dc08), now `TestLongCommandsSpareAProcessorAndShortRequestsStarveNone`.
