# One large command made a throttle refuse the writes to all moving slots

**Found** by an independent check of the refusing throttle. One `ZUNIONSTORE` of a million members had all writes to 1,000 moving slots refused for 11 to 15 s.

**Cause.** The parts of a running command are charged but cannot be refused, and all slots shared that debt.

**Fix.** The debt of large writes refuses only the slots that have had one. The other tags of such a slot are still refused.

**Test.** `TestDebtOfALargeWriteRefusesOnlyItsSlot`.
