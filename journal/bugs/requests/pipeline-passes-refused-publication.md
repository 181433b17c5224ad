# A pipeline continued behind a transaction or script whose publication was refused

**Found by** an independent test of the core. On full disks, a routed transaction with `SPUBLISH` got `EXECABORT ... OOM`, and the `DEL` behind it applied. Release 0.5.0 stored no messages, and refused both.

**Cause.** A node sent a transaction that was rolled back for a refusal as an ordinary result, so the router raised no barrier. In a script, the refusal became an ordinary Lua error, also on a direct connection.

**Fix.** Such a rollback is the error of its request, and the router refuses the rest of the slot. A script that fails after a refused publication gets that refusal.

**Cost.** None. A router of 0.5.0 still continues behind such a transaction.

**Test.** `TestPipelineEndsAtAPublicationThatAFullDiskRefuses` in `test/migration`.
