# `restore --tag A --tag B` restored only B and succeeded

**Found by** an independent test of the operator's tools. `import-limit --shard` had the same fault.

**Cause.** The last value of a flag replaced the others.

**Fix.** `--tag`, `--shard`, `--to`, `--with` and `--plan` refuse a second, different value.

**Test.** `TestRepeatedTargetFlagIsRefused` in `internal/cli`.
