# A script missed members that it had stored as numbers before an upgrade

**Found by** an independent test of the change of the digits of scores, before its release.

**How it showed.** `SISMEMBER` of the Lua number 7.898895 gave 1 on replicas of 0.3.0 and 0 on new ones. About 0.2% of numbers with six decimals were affected.

**Cause.** [Valkey's digits](../commands/score-digits-differ.md) were also used for the arguments of `redis.call`, and such an argument can be stored as text.

**Fix.** Arguments keep the digits of 0.3.0. The cost is that they differ from Valkey's, as before, so such a member that Valkey has stored is missed after an import. No one text matches both.

**Test.** `TestNumericArgumentsHaveTheShortestDigits`.
