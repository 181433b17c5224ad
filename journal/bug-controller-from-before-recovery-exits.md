# A controller whose directory predates `recover-controllers` exits at every start (open)

**Found by** an independent test of the operator's tools.

**How it showed.** It exits with "the directory belongs to another cluster". The other two controllers keep working, and it rejoins once its directory is emptied.

**Cause.** The recovery forms another Raft group, and a replica never discards the log of another group.

**Fix.** None was tried. The replica cannot tell this case from a directory that was mounted on the wrong host, whose log must stay.

**Test.** The expected failure `controller_from_before_recovery_exits`.
