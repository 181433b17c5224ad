# A forced survivor forgot the required watches if it restarted before its first commit

**Found by** a review of the catalog's design.

**Cause.** The catalog that other processes had reported was only in memory until the recovered leader committed it. So were the slots of running migrations, which it must suspend.

**Fix.** The node writes both to `forced-recovery.json` before it forces the replica, and reads that file at each start.

**Cost.** Until it has a second voter, a survivor that restarts suspends those slots again, and so needs the controllers for them.

**Test.** `TestSurvivorKeepsTheAdoptedCatalogAcrossARestartBeforeItsFirstCommit`. The migrating slots share that code, and have no test of their own.
