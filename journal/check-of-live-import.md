# Check of the shared live import, the reload of credentials and formation

Someone who wrote none of these features ran them as separate processes, with Valkey 9.1, Redis 8.8 and Redis 7.2 as sources. No key was lost or wrong. Two bugs were found and fixed:
[function libraries](bugs/import/function-libraries-of-several-shards.md) and a [failed reload](bugs/operation/failed-reload-is-not-repeated.md).

## Runs

| Run | Faults | Result |
| --- | --- | --- |
| Three importers, three source shards with replicas, two destination shards, about 65 forms of writes to all types with expiry times from 1 ms on. Ten runs of 60 to 120 s. | Importers killed, paused and restarted with `--restart`; `--finish --repair` under writes, killed; source failovers, also in the middle of a slot move, takeovers, crashes, `FLUSHALL` and a 32 KB backlog; slot moves by keys, atomically and by `reshard`; destination nodes killed and paused; migrations | `--finish` passed without `--repair` in 0.3 to 1.9 s. A separate checker found about 1,500 keys equal in each run, and found a planted difference. |
| Four more such runs | The same | No verdict: three ended in errors of the harness. In one, `reshard` left a slot open on Redis 7.2, and `--finish` refused. |
| `--finish` killed while it opens the slots, ten times | Writes to the source before the second `--finish` | Equal data, or the documented refusal. |
| Collections of 100,000 to 200,000 elements and a 10 MB bitmap, under writes | A failover of a standalone source | Equal, with a pause of 0.9 s. In 35 s the primary sent 341 MB, with one scan and the replica's stream. |
| One run each | A router as the seed, with required watches; an archive and its restore; a drained shard on either side; 3,000 stream entries a second; `import abandon` beside a paused importer | Passed. |
| A TLS cluster that starts process by process, in two orders, one with kills | A new authority, an empty users file, a wrong key, a revoked password, a certificate that is not valid yet | Only the last failed. |

Not tried: network partitions, NFS, a full `--dir` with several importers, wildcard certificates, and the latency of the source's clients.

## Changed tests

| Change in fd6bfc01 | Verdict |
| --- | --- |
| `TestFinishNoticesWritesAfterTheComparison` got `--compare-all`, and writes at a `DUMP` | **Weaker.** The write now arrives during the comparison, and the test passes if the last observation of the source is ignored. `TestFinishNoticesAWriteWhileItLoadsTheLibraries` restores that, and fails then. |
| `--compare-all` in `TestComparisonFindsEachDifference`, `TestRepairCopiesTheKeysThatDiffer`, `TestFinishIgnoresASourceHashWhoseFieldsHaveAllExpired`, `TestFinishCopiesTheReadCounterOfAGroup` and `TestRejectedCommandsAreSkippedAndRepaired` | Needed, because they change one side without a replicated write. The scan is the same code as while following. By default such a change after the scan is no longer found, as documented. |
| The same in `TestReplayedWritesOfALiveImportChangeNothing` and `TestFinishIgnoresAStreamThatExpiresDuringIt` | As strict. It makes the repair or comparison that they examine take place. |
| `TestRepairCopiesAKeyThatWasWrittenAfterItExpiredAtTheDestination` and `TestKeyThatExpiresAfterAFailedFinishIsReloadedOrReported` | Their successors are stricter: no key may expire in a fenced slot. |
| `TestReshardingStopsTheImport` | Its successor is stricter: equal data without `--restart`. |
| `TestImportWithoutFencesResumes` | The behavior was removed, with an upgrade step. Its successor checks the refusal. |
| `TestAbsoluteExpiryInSecondsIsDeferred` | Its code was removed. Its successor checks that `MSETEX ... EXAT` is accepted. |

## Adapted reproductions

All 13 pass. Ten keep their triggers: they changed in the names of state files, in `--follow-primary`, and one in `--compare-all`.
Three were triggered by the restoration of expiry times, which no longer exists, and now fire during the comparison, so they prove little:

| Reproduction | What covers its kind now |
| --- | --- |
| `repeated_finish_skips_comparison`, which now equals its control | The ten interrupted releases above, and `TestFinishChecksTheSourceAfterAPartialRelease` |
| `write_during_expiry_restoration`, likewise | The restored test |
| `delayed_expiry_after_finish` | `TestReplayedWritesOfALiveImportChangeNothing` |
