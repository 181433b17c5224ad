# A leader with a slow disk or a lossy link kept leading

**Found by** a stress test on real processes.

**Symptom.** With syncs of 200 ms or 5% packet loss on its machine, a leader served at 100 to 400 times its normal p99, and `status` had no warning.

**Cause.** The limits for a handover were absolute, and high enough never to act under overload.

**Fix.** The replicas [compare themselves with each other](../../degraded-machines.md).

**Test.** `TestDegradedLeaderHandsOverAndRecoversWithoutRequests` and `TestDegradedMachineLosesItsLeadersAndRegainsThemGradually`.
