# A restarted survivor forgot that slots had left its shard

**Found by** a reading of the code.

**Symptom.** A survivor that restarted soon after `force-recovery`, and then reached no other node, served exported slots.

**Cause.** The owners that it had learned were only in its routing map, which is stored minutes after a slot has moved.

**Fix.** `force-recovery` stores the map before it changes the log, and a recovered replica stores it whenever it contradicts its slots. From
cluster version 4 on, the suspension of those slots is in the log too.

**Test.** `TestRestartedSurvivorRemembersAnExportWithoutAnyPeer`.
