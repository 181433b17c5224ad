# During a rolling upgrade, a restore blamed another restore that did not exist

**Found by** an independent test of the fixes to backups and restores.

**How it showed.** The slots had been restored before, and their leader changed from 0.3.0 to 0.4.0 between the inspection and the fence. No key was deleted.

**Cause.** A leader of 0.3.0 reports no restore IDs, which the command took for "never restored".

**Fix.** The command compares IDs only for slots whose first inspection could report them. Cost: on the others, it cannot notice a restore that ran between its
inspection and its fence.

**Test.** `TestRestoreContinuesOnAnUpgradedLeader`.
