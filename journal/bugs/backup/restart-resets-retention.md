# A restart of an archive reset its retention to 7 days

**Found by** a test on real processes.

**How it showed.** After `--retention 720h`, a stop and a start without the flag, the status showed 168h. Pruning would have deleted the difference.

**Cause.** A stop clears the target in the catalog.

**Fix.** The location stores the periods of its last start.

**Test.** `TestRestartKeepsTheRetention` in `test/archive`.
