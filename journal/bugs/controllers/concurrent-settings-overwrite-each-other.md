# Concurrent `settings` and `rebalance auto` commands undid each other

**Found by** an independent test of the operator's tools. It was a lead from reading, which the test then showed: both commands succeeded, and one change was gone.

**Cause.** Each command read all settings, changed some, and stored all.

**Fix.** The request carries the settings that were read, and the leader refuses it if they have changed. The replicated command is unchanged. A leader of an earlier release ignores the field.

**Test.** `TestConcurrentSettingsCommandsDoNotOverwriteEachOther` in `test/control`.
