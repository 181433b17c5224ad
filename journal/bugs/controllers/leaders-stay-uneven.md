# Leaders stayed uneven after a second disturbance

**Found by** a stress test on real processes.

**Symptom.** A minute after four pauses of a zone, two of six machines led nothing.

**Cause.** Every transfer, also one of leader spreading, excluded its shard from spreading for 5 minutes.

**Fix.** Only an operator's transfer does, and only until the next election. The transfers of spreading back off from 4 s.

**Test.** `TestLeadersBecomeEvenAfterEachDisturbance`.
