# An importer that started during a failover of its source exited

**Found by:** a failure of `TestClusterImportSurvivesFailuresOfAllParties` on a busy machine.

**Symptom:** The importer reported that the promoted node "claims slots" for which "CLUSTER SLOTS gives it none".

**Cause:** The failover fell between the importer's reading of the slot map and its check of each node.

**Fix:** While the nodes disagree, it reads both again for up to 10 s.

**Test:** `TestImportWaitsForTheSourceNodesToAgree`.
