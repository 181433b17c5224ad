# A restore from a full bucket fenced its slots for a minute before it loaded them

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Clients were refused for 60.7 s during the restore of one key, against 0.6 s with release 0.3.0.

**Cause.** The new restore marker was written after the fence, and retried for `--stall-timeout`.

**Fix.** It is written before the fence, for at most 15 s.

**Test.** `TestRestoreWritesItsMarkerBeforeItFences`.
