# Concurrent `FLUSHALL` calls get `OK` if one of them is the third report

**Found by** an independent test of the fix for concurrent calls. After two reports of a moved slot, 11 of 12 simultaneous calls succeeded, and the slot kept its key.

**Cause.** The third report marks the flush as complete, so the queued calls find no lost slot.

**Fix.** The leader remembers the slots of that report, and every call that has arrived before it reports them too.

**Cost.** None.

**Test.** `TestFlushesThatArriveBeforeTheLastReportAlsoReportAMovedSlot`.
