# A router's planned stop gives a blocking command an error (open)

**Found by** an independent test of the core. At `SIGTERM`, 2 to 7 of 32 busy workers got `UNAVAILABLE` instead of the documented null reply. Release 0.5.0 has it.

**Cause.** The stop cancels each blocking command. Only a cancelled wait became the null reply, and a cancelled first attempt kept its refusal.

**Tried.** 03571e2e gave the null reply to every blocking command that a stop interrupts without an effect. An independent test of the final code then got null from a list of 190,000 elements in three of five stops.
A wrong answer is worse than a true refusal, so it was undone. Letting the first attempt finish within the stop's 3 s was not tried.

**Test.** The expected failure is `router_stop_fails_blocking_command`.
