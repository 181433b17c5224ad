# A replica that was killed in its rebuild after `force-recovery` kept its old store and voted

**Found by** an independent test of recoveries on real processes.

**Symptom.** The survivor's snapshot had the same index as the old store of a rejoining replica, which was killed during the transfer. The
value of a key then depended on which replica led.

**Cause.** A start finished a pending snapshot whenever the store had its index. A store of an earlier generation has other content at that
index.

**Fix.** A pending snapshot is never finished beside an empty log, which is what every replica of another generation joins with. A crash
just after such a restore costs a second transfer.

**Test.** `TestPendingSnapshotIsNotFinishedOnAnEmptyLog` failed before.
