# After a flush, a cleanup could drop the parts of a running multi-entry write

**Found by** a reading of the code; it was not seen on a running cluster.

**Symptom.** The write would have stored a value without its first elements.

**Cause.** A flush restarts the versions of a slot. A write that started during a step of the sweeper could get a version whose
cleanup the sweeper had listed before the flush.

**Fix.** The step that drops a version locks the whole slot, and is refused while the slot has a multi-entry write.

**Test.** `TestCleanupDropsAVersionOnlyUnderTheLockOfTheSlot`.
