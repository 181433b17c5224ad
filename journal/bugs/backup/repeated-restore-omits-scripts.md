# A repeated restore reported success without the scripts of `SCRIPT LOAD`

**Found by** an independent test of the fixes to backups and restores.

**How it showed.** A restore failed while it read the scripts. Its repetition exited with 0, and `EVALSHA` got `NOSCRIPT`.

**Cause.** Scripts and slots were loaded concurrently, and only slots record that they are loaded. The repetition saw all slots loaded and only removed the
fences.

**Fix.** All scripts are loaded before the first slot.

**Test.** `TestRepeatedRestoreLoadsTheScripts`.
