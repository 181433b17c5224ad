# Concurrent `slotkv users` commands lost a revocation

**Found by** an independent test of the operator's commands.

**How it showed.** `users remove` and `users set` ran at once on one file. Both exited with 0, and the removed user was still in it.

**Cause.** Each command read and replaced the file without a lock.

**Fix.** Each edit holds a lock on the file's directory, which leaves no lock file behind.

**Test.** `TestConcurrentEditsOfTheUsersFileAreAllKept`.
