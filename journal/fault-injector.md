# One fault injector

`slotkv chaos` and `test/consistency` each had a script for the same faults, so a fault that one learned stayed unknown to
the other: only the test sent SIGTERM or brought back a disk from an earlier fault, and only chaos lost unsynced writes or
failed single links.

| Option | Verdict |
| --- | --- |
| Share only the primitives (kill, partition, replace a disk) | They were shared already, in `localcluster` and `peerproxy`. The choice of targets, the lagging third replica and the stale leader were what was written twice. |
| Run the test's clients inside `chaos.Run` | The test would share the workload's process, status and report, and lose its independence. |
| A package that takes the workload's part as functions (suspend writes, probe nodes) | Chosen. |

The guess that this would shorten the source was wrong. The test lost about 70 lines, and the injector's interface and the two
added faults cost 115. With it, a run of 50 s had 27 faults, each on up to four groups, and all five planted bugs were caught in
their first round.
