# A restore of slot 0 refused `PUBLISH`, and dropped the messages of scripts

**Found by** an independent test of the manual's procedures.

**Cause.** The fence of a slot also refused its channels, which use no key.

**Fix.** A request that uses only the message log passes the fence. It is never spilled, because the restore may have written the spill record.

**Cost.** None.

**Test.** `TestChannelsServeWhileTheirSlotIsRestored` in `test/operations`.
