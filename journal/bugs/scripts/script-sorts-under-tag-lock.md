# An ordered read in a script blocked its hash tag while it sorted

**Found by** an independent check of [the same fix for commands](../commands/expired-fields-block-tag.md).

**Symptom.** A script read one page of `HSCAN` from 1.5 million new fields. An `INCR` of another key of the tag took 1.3 and 2.3 s, and 0.1 s without the script around the `HSCAN`.

**Cause.** The first ordered read sorts the value's unflushed records. A command releases its lock for that and runs again, but a script's scheduler could not defer the sort.

**Fix.** The script passes the deferral on. A request now defers a sort after up to 10 ms of work instead of 250 µs, which covers the earlier commands of a script
or transaction. One that had worked longer [still sorted under its locks](long-script-sorts-under-tag-lock.md). The `INCR` took at most 0.1 s in two runs.

**Test.** `TestFirstOrderedReadSortsWithoutTheLockOfItsTag`.
