# The memory of former watches was never returned

**Found by** an independent test of the limits. Connections that each tracked 50,000 keys of another slot and disconnected left 314 MiB resident with `--memory 256MiB`.

**Cause.** The tables of a slot and of a connection are Go maps, which keep their size after `delete`, while the charge was refunded.

**Fix.** Both are copied once three quarters of their peak length are unused. The same run left 96 MiB.

**Test.** `TestFormerRegistrationsKeepNoMemory` in `internal/server`.
