# Commands with many arguments took a router to 25 times its budget

Eight `MGET` commands with a million keys took a router with `--client-memory 64MiB` to 1.6 GiB. `WATCH`, `UNSUBSCRIBE` and `INFO` did the same.

**Found by** an independent test of the guards and limits.

**Cause.** Only the input bytes were charged. The parser's slice grew by `append`, also while the command was incomplete, and handlers allocated more for each argument.

**Fix.** The parser allocates the slice of a large command once, when it is complete and the router has reserved it. A command that the router handles itself also reserves an estimate for each argument. `SCRIPT SHOW` reserves a cached body likewise. A refusal is `OOM`, and the connection continues.

**Cost.** A complete command of 1,024 arguments or more is scanned twice. The flood above now peaks at 240 to 280 MiB.

**Test.** `TestArgumentsAreChargedBeforeTheyAreAllocated`, `TestCachedScriptIsChargedBeforeItIsShown`.
