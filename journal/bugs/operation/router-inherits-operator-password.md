# `cluster up` failed with `SLOTKV_PASSWORD`

**Found by** an independent test of upgrades. The command timed out, and stopped the machine's processes.

**Cause.** Its router inherited the operator's password, and logged in with it as the default user.

**Fix.** `cluster up` clears the variable for its processes. A router's own user needs `--password-file`.

**Test.** `TestRouterDoesNotInheritTheOperatorsPassword`.
