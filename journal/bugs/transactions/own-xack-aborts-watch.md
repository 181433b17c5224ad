# A client's own `XACK` aborted its `WATCH` of the stream

**Found by** a comparison with Valkey.

**Symptom.** `WATCH`, `XREADGROUP` or `XACK`, `MULTI`, `EXEC` on one stream returned null. Valkey executes it.

**Cause.** Consumer groups are part of the stream's value, and every change notifies its watchers. Valkey notifies none of them.

**Fix.** Such a command no longer notifies the watch of its own connection, unless it creates or expires the key. Other clients' watches are still notified, because
they may have read the group's state.

**Test.** `TestOnlyItsOwnGroupCommandsKeepAWatchValid`, `TestSessionsMatchValkey`.
