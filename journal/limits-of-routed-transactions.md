# Three refusals and errors that stay

| Case | Why it stays |
| --- | --- |
| `DBSIZE` in `MULTI` | `MULTI`, `SET a 1`, `DBSIZE`, `DEL a`, `EXEC` must count `a` and the keys of all other shards at one instant. A transaction locks one slot, and no lock spans shards. A count outside the transaction would be a wrong answer in place of an error. |
| `SCRIPT EXISTS` in `MULTI` | It needs every shard, and must see an `EVAL` earlier in its transaction. A router runs [`SCRIPT LOAD` and `INFO`](bugs/commands/wait-aborts-a-transaction.md) when they are queued, which would give it a wrong answer: another client can load or flush the script before `EXEC`. The transaction's shard could answer at `EXEC` from its own scripts and the request's list of cached copies. That list has 256 entries, and omits a script whose body the transaction carries, so `SCRIPT EXISTS` before an `EVAL` of a cached script would return 0. |
| `KEYS`, `SCAN`, `RANDOMKEY` and `FLUSHALL` in `MULTI` | As for `DBSIZE`. Answering for the transaction's shard alone would make the result depend on where its slot is. |
| [100,000 watched keys](bugs/requests/router-limits-watched-keys.md) through a router | The leader keeps about 131,000 watched keys for all routed clients, so a larger `WATCH` would conflict with itself forever. The error names the limit, and `EXEC` then fails. |

`NOSCRIPT` above 500 new scripts a second is no bug of the router, by reading. A shard evicts a script of `EVAL` only after 500 others have been used since, which is Valkey's rule. The router's cache hides that only if it has not sent the body to that shard in the last second.
