# Check of merged transactions, restored tables and half-closed connections

A tester who wrote none of this code ran 1e16d4b0 as separate processes, with two shards (one for users' rules) on three shared cores.
No acknowledged write was lost, and no answer broke a guarantee. Two behaviors are worse than at ca1d9ba3, and both are open.

## Regressions

**A slow script fails other members of its group.** 30 connections repeat a transaction that increments `{a}n`, `{b}n` and a key of their own.
One more sends `INCR {a}n`, `INCR {b}n` and `EVAL "while true do end" 1 {slow}k` in one transaction. Each row has two runs of 4 s.

| Extra transaction | `UNAVAILABLE` for the others | Longest answer | At ca1d9ba3 |
| --- | --- | --- | --- |
| None | 0, 0 | 0.06 s | 0, 0 |
| The script | 9, 11 | 2.4 s | 0, 0 |
| The script under `WATCH`, so that it runs alone | 0, 0 | 1.1 s | 0, 0 |

By the code, the group fails at the script's limit of 1 s, and a smaller group runs the script again until the deadline of 1.8 s.
Its sender also gets `UNAVAILABLE` instead of the script's error. The refusals are true. With 8 such scripts in 12 s, 279 of 1,268 other transactions were refused; with 5 at ca1d9ba3, none.
A fix must find the failed member from the index of its command, and answer it without running it again.

**The write of a new connection outlasts its close.** Pause the leader of `{b}`, connect, send `MSET {b}k old {a}k old`, and close after 100 ms.
Then `SET {a}k new` succeeds on another connection. Once the leader resumes, `{a}k` is `old`: 6 of 6 times, against 0 of 6 with a close after 400 ms or at ca1d9ba3.
A router cannot tell that close from `nc -N`. The guarantees allow a late write after a broken connection, but a client that cancels early has lost a protection.

## Runs

| Check | Result |
| --- | --- |
| 60 connections on two busy tags, in RESP2 and RESP3: scripts, errors, `NOSCRIPT`, both forms of `ONCE`, `WATCH`, `PUBLISH` and `MSET`. Further runs add closes, resets and half-closes; replies of 8 MB and writes of 3 MB; endless scripts; or two routers with kills, pauses and migrations. | 28,572 transactions, over 14,000 of them merged. Each reply matched its position in the final lists and real time. None was partial or repeated, got another's error, or published without a commit. Disconnects caused no error for others. The run with large values refused 9. |
| Three users with different rules for keys, commands and channels in scripts, over TLS | 14,451 transactions, 12,143 merged. Exactly the forbidden ones failed. |
| 15 restores of 123 MB over changed data: three slots with strings of up to 9 MB, large collections of five types, and expiry of keys and fields. Kills of both leaders, all nodes or the command, pauses, an absent follower and migrations; then restarts and migrations. | Tables were staged each time. Values, deadlines and `DBSIZE` matched the backup, and `slotkv verify` passed. One kill came after its restore had ended. |
| 19 forms of input and pipelines of up to 50,000 commands, half-closed after 0 and 400 ms, beside Valkey | Each outcome was true, and no incomplete command ran. A blocking command gets `UNAVAILABLE` even if its data exists, and later commands get no reply. |
| `BITCOUNT` on up to 3 MB with ranges of bits and bytes; `LPOS`, `LINSERT` and `LREM` between other edits, also in scripts | 17,256 replies equal Valkey's. |

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestClosedConnectionLosesItsWaitingRequests`, `TestNoCommandOfAnAlreadyClosedConnectionRuns` | **Weaker.** They now wait 500 ms, which excludes the second regression. Both still fail if a router refuses no write after a close. |
| The simulation after a half-close | Stricter with hidden faults, where a lost reply now fails. **Weaker** in two details: any refusal is excused, even that of a read behind no write, and a write without a reply may now apply after the close. It never runs the writes of a new connection. |
| The feed check of [the promise check](check-of-promises-0.5.0.md), which is outside the repository | Weaker only as the manual is: trades may share a line. Each must be whole, once and in order, and a write to one tag shares none. It does not require that they have a tag in common. |
| `TestEveryBuyerOfOneListingIsAnswered` | Stricter on virtual time: one more case, and 2,000 buyers in the extended tests. |
| The router's tests under the race detector | As strict on virtual time. **Weaker for data races:** ten existing tests are skipped, among them those of a dead router's locks and of the outbox. Others have a long timeout, and two lose an upper bound on a duration. |
| `TestSlowReadersOfSmallRepliesCountAgainstTheBudget` | It now requires released memory and no refusal, but no longer has several stalled readers at once. |
| `TestRefusalsEndIfTheShapeOfTheLoadHasChanged` | Two more cases. Its limit now follows the product's constants. |
| Frameworks, the archive's gap check, erasure, rebuilds of lists, counts of subscribers | Stricter. The last no longer runs under the race detector. |
| Three mutants of the cache and the catalog | They run in directed profiles, and must still fail. |
| `TestRestartedMachineKeepsRunningDuringAnOutage` (new) | By reading, it covers both branches. Its timeout always expires, because one machine has no quorum. |
| The remaining ones | They follow renamed types and moved helpers. Those of `internal/storage` were only sampled. |

## Not run

Partitions and power failures. Groups with a full router memory, `SIGUSR2`, client-side caches or the feed. Restores with an archive, a full disk, a rebuild or an upgrade.
Half-closes over TLS. `LPOS` on lists that exceed memory. The checker of the transactions was not itself tested with a mutant.
