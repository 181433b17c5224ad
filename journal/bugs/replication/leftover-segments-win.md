# Leftover segments replaced a log that was copied over an older directory

**Found by** an independent test of operators' mistakes.

**Symptom.** The replica opened the older log, and set the directory's log aside because it ended before the store.

**Cause.** Sequence numbers start again after a rebuild, and the last segments won whenever they did not continue the earlier ones.

**Fix.** `raftlog.Open` fails if such later segments have an earlier term or commit index. It does not choose the other log, because the store
beside it is a mixture too. While another replica leads, the log is still set aside and rebuilt. Otherwise the process exits and changes nothing.

**Test.** `TestLogThatWasCopiedOverAnOlderOneIsRefused`.
