# Two forced survivors both acknowledged writes for good

**Found by** the design of fencing (`fencing.md`), and then an independent test of recoveries on real processes.

**Symptom.** While the controllers were down, one replica was forced and failed, and a second was forced. With all processes back, both
served.

**Cause.** Both chose generation 1, and only a higher generation fences.

**Fix.** A generation is now derived from the survivor's clock, in seconds, and its index among the replicas, and still exceeds every known
one. So two differ, and the later wins. A tie-break without a clock could let a briefly used survivor fence one with days of writes.
Requiring a majority of the controllers would make the last resort depend on them. The cost: terms after a forced recovery have 15 digits.

**Test.** `TestLaterOfTwoIsolatedSurvivorsFencesTheEarlier` and `TestLaterForcedRecoveryHasAHigherGeneration`.
