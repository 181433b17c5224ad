# One large command made a throttle refuse the writes to all moving slots

**Found** by an independent check of the refusing throttle. One `ZUNIONSTORE` of a million members had all writes to 1,000 moving slots refused for 11 to 15 s.

**Cause.** The parts of a running command are charged but cannot be refused, and all slots shared that debt.

**Fix.** The debt of large writes refuses only the slots that have had one. The other tags of such a slot are still refused.

**Tried and undone.** Commit 1f7f7118 refused only the hash tag of a large write, until a second tag of its slot had had one. That doubled the bytes which escape the throttle, to two large writes for each slot.
In an independent test of overload, 8,192 slots moved under an import limit of 4 MB/s and got 8 MB/s in writes of 20 KB. The lag reached 100 MB, and the migration rolled back after 36 s in 3 of 3 runs.
Without that commit it completed in 41 to 46 s. A migration that fails is worse than refusals in one slot.

**What remains.** By reading, the same load escapes at twice the size or number of slots, because the first large write of each slot has no overall bound.
Writes that outpace a paced snapshot by 64 MiB are throttled even if the change stream could catch up, and a slow stream is detected only after the snapshot. Both need the stream's
capacity before it runs. The destination cannot apply changes before the snapshot is complete, so measuring it takes a new log entry with trial writes, which delay the destination's clients.

**Test.** `TestDebtOfALargeWriteRefusesOnlyItsSlot`.
