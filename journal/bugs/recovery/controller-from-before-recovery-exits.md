# A controller whose directory predates `recover-controllers` exited without naming the remedy

**Found by** an independent test of the operator's tools.

**How it showed.** It exits with "the directory belongs to another cluster". The other two controllers keep working, and it rejoins once its directory is emptied.

**Cause.** The recovery forms another Raft group, and a replica never discards the log of another group.

**Fix.** The exit is intended, and stays. The replica sees only another group ID, so it cannot tell this case from a directory that was mounted on the wrong host,
or from a group that was formed by mistake. In both, its log may be the only copy. The error now says to check the path, or to empty a directory that predates a recovery.

**Test.** `TestDirectoryOfAnEarlierGroupIsRefused` checks the exit and the remedy.
