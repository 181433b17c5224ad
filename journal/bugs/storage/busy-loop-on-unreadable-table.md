# An unreadable table caused a busy loop while the store opened

**Found by** a test of read errors.

**How it showed.** Pebble read the table's statistics again without a pause, and the store logged each failure.

**Cause.** The error becomes fatal only once the store is open.

**Fix.** Until then each retry waits 10 ms.

**Test.** `TestUnreadableTableCausesNoBusyLoopDuringOpen`.
