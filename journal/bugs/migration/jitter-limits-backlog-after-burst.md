# After one burst, a source whose commit times vary refused writes throughout the copy

**Found by** an independent test of overload, as a regression against 0.5.0. The followers' round trip varied from 20 to 120 ms. After one burst of 15 MB, 10 to 25% of the writes to slots that did not move were refused, for the 18 s observed.

**Cause.** The [short backlog before a cutover](cutover-waits-behind-backlog.md) applied from the start of the export. The burst marked the shard as overloaded until the migration's end, and each commit above 125% of the
average latency lowered the limit at once. The [earlier fix](burst-limits-backlog-for-whole-migration.md) had covered only a constant delay.

**Fix.** The source shortens its backlog only from its first batch of changes on. A burst during the snapshot is forgotten once it has drained. The finder's script then had no error, and its slowest write took 369 ms.

**Cost.** The source's backlog falls later, which the hold waits for. The four cases of the cutover test paused for 1 to 263 ms.

**What remains.** The estimate is as sensitive as before. With the same load and burst on the destination, 192 writes were refused 11 to 12 s later. By reading, the same holds for the source while changes stream.

**Test.** `TestSourceKeepsItsBacklogLimitDuringTheSnapshot`, and the known bug `jitter_limits_backlog_after_burst` for the destination.
