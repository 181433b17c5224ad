# `SLOWLOG` kept the password of a refused `CONFIG SET requirepass`

**Found by** an independent test of the operator's tools. It showed with a threshold of 0.

**Cause.** Only the commands that authenticate and the cluster's methods were abbreviated.

**Fix.** The log omits everything after the first parameter name of `CONFIG SET`.

**Test.** `TestRolesLimitCommands` in `internal/server`.
