# `restore --tag A --tag B` restored only B and succeeded

**Found by** an independent test of the operator's tools. `import-limit --shard` had the same fault, and so had `backup check --dir` and `backup prune --dir`.

**Cause.** The last value of a flag replaced the others.

**Fix.** `--tag`, `--shard`, `--to`, `--with`, `--plan` and `--dir` refuse a second, different value.

**Test.** `TestRepeatedTargetFlagIsRefused` in `internal/cli`.
