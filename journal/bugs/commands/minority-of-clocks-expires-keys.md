# An isolated zone or a paused machine expired keys early

**Found by** an independent test on real processes, with a preloaded library that stops or shifts the clocks.

**Symptom.** A third of the keys with a TTL vanished after a partition. After a pause of one virtual machine, a lock was granted twice, `ONCE` applied twice, and a restore kept a later write.

**Cause.** Two answers were a majority, and a node trusted its monotonic clock for 30 s.

**Fix.** [The agreed time](../../agreed-time.md) moves only with a majority of the listed machines, and a leader checks its clock on each quorum round.

**Cost.** While two replicas disagree by over 250 ms and no majority decides, their shard refuses relative TTLs, `ONCE` and `TIME`.

**Test.** `TestShardWhoseClocksDisagreeRefusesOnlyWhatNeedsTheTime`, `TestMachineThatWasPausedWithItsClockLeavesEveryTimeRestorable`, `TestNoMinorityOfWrongClocksAndNoDelayMovesARightClock`, and the simulation's profile `wrong clocks`.
