# `cluster up` stopped the machines of a zone that had returned

**Found by** a zone's power loss with 240 shards. Some shards elsewhere had no leader, so after its timeout `cluster up` stopped all 240 restarted nodes.

**Cause.** It treated a restart like a failed first start.

**Fix.** With `--detach` and an existing directory, a timeout fails the command and leaves the processes running.

**Test.** `TestRestartedMachineKeepsRunningDuringAnOutage`.
