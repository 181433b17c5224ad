# A change stream under an import limit can reconnect in a loop (open)

**Found by** an independent test of migrations, after crashes of the source's leader. 0.5.0 has it too. No data is lost.

**Symptom.** The source opens 7 to 10 connections a second, and the destination applies a quarter of its limit. The policy `refuse` rolls back after 30 s, and `throttle` refuses most writes.

**Cause,** by reading. Entries of the closed connection still wait for the import limit, and commit after the new connection's probe. The new entries are then rejected, which closes that connection too.

**Not attempted,** for lack of time. A new stream could cancel the import's older sessions, and wait for their proposals before it answers the probe.

**Test.** The expected failure is `limited_import_reconnects_after_source_failover`.
