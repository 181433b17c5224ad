# Two loaded scripts made a time unrestorable

**Found by** an independent test of the archive on real processes.

**How it showed.** `restore --to-time` failed with "keys must be added in strictly increasing order" for every time from a `SCRIPT LOAD` to the next base, although `archive status`
listed them. A restore of slots did the same, because it logs the scripts again.

**Cause.** The check before a restore estimates the stored size by writing a table, which needs ordered and distinct keys. A replay has the scripts in the order of their loads. Every test had loaded only one.

**Fix.** The estimate, which is per slot, omits the scripts. The archives of 0.5.0 are intact, and restore once the nodes or the command have the fix.

**Cost.** None.

**Test.** `TestRestoreHasTheScriptsThatWereLoadedInAnyOrder` in `test/archive`. The simulation's archive profiles load and flush scripts, and read a time after their restores.
A shard can also commit these, which the profiles never do: `FLUSHALL`, the fences and writes of a live import or of `import files`, a change of the required watches, and the entries of a forced recovery.
`test/archive` has the last two.
