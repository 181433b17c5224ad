# A router's planned stop gave a blocking command an error

**Found by** an independent test of the core. At `SIGTERM`, 2 to 7 of 32 busy workers got `UNAVAILABLE` instead of the documented null reply. Release 0.5.0 has it.

**Cause.** The stop cancels each blocking command. Only a cancelled wait became the null reply, and a cancelled first attempt kept its refusal.

**Fix.** Every blocking command that a stop interrupts without an effect gets the null reply. An unknown outcome stays an error. The finder's script passes.

**Test.** `TestStopAnswersNullToABlockingCommandInItsFirstAttempt`.
