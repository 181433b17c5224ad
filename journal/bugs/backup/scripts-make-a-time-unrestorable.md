# Two loaded scripts made a time unrestorable

**Found by** the simulation, once its clients loaded scripts on an archived cluster.

**How it showed.** `restore --to-time` failed with "keys must be added in strictly increasing order" for every time after the second load, until the next base. `standby create` runs the same check.

**Cause.** The check before a restore estimates the stored size by writing a table, which needs ordered keys. A replay has the scripts in the order of their loads. Every test had loaded only one.

**Fix.** The estimate, which is per slot, omits the scripts.

**Test.** `TestRestoreHasTheScriptsThatWereLoadedInAnyOrder` in `test/archive`, and the profile `standby of code`.
