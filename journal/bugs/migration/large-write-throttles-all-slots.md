# One large command made a throttle refuse the writes to all moving slots

**Found** by an independent check of the refusing throttle. One `ZUNIONSTORE` of a million members had all writes to 1,000 moving slots refused for 11 to 15 s.

**Cause.** The parts of a running command are charged but cannot be refused, and all slots shared that debt.

**Fix.** The debt of large writes refuses only the slots that have had one. Within a slot it refuses only that write's hash tag, until a second tag has had one. Without that limit, a load of large writes to ever new tags would escape the throttle.

**Cost.** Each slot can overdraw the budget by two large writes instead of one.

**What remains.** Writes that outpace a paced snapshot by 64 MiB are throttled even if the change stream could catch up, and a slow stream is detected only after the snapshot. Both need the stream's
capacity before it runs. The destination cannot apply changes before the snapshot is complete, so measuring it takes a new log entry with trial writes, which delay the destination's clients.

**Test.** `TestDebtOfALargeWriteRefusesOnlyItsSlot`, `TestDebtOfALargeWriteRefusesOtherTagsOnlyAfterASecondTagHasHadOne`.
