# Three refusals and errors that stay

| Case | Why it stays |
| --- | --- |
| `DBSIZE` in `MULTI` | `MULTI`, `SET a 1`, `DBSIZE`, `DEL a`, `EXEC` must count `a` and the keys of all other shards at one instant. A transaction locks one slot, and no lock spans shards. A count outside the transaction would be a wrong answer in place of an error. |
| `SCRIPT LOAD`, `SCRIPT EXISTS` and `INFO` in `MULTI` | Not built. The first two go to every shard, and the router answers the third, so their replies would have to be inserted into that of `EXEC`, which may be a stream or the stored reply of `ONCE`. The command reference marks each as refused. |
| About 12,000 watched keys through a router | Not built. Sending them in the payload would move the limit, but not remove it: the leader keeps about 131,000 watched keys for all routed clients, so a larger `WATCH` would conflict with itself forever, and make all other transactions of the shard conflict. The error names the limit, and `EXEC` then fails. |

`NOSCRIPT` above 500 new scripts a second is no bug of the router, by reading. A shard evicts a script of `EVAL` only after 500 others have been used since, which is Valkey's rule. The router's cache hides that only if it has not sent the body to that shard in the last second.
