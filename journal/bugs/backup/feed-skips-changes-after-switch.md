# A consumer silently missed the first changes after a switch

**Found by** a tester, on real processes.

**How it showed.** A consumer read the old primary until that failed, and resumed on the new one. It missed 300 of 300 writes, without `FEEDGAP` or `reload`.

**Cause.** The old primary advanced cursors until its archive stopped, about 3 s after the promotion.

**Fix.** A standby refuses `CHANGES`, so each cursor precedes the promotion's `reload` events.

**Test.** `TestConsumerNoticesASwitch` in `test/archive`.
