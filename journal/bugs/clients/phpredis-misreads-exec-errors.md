# phpredis took an unknown outcome for a conflict, hung after a pipeline, and returned the reply of another command

**Found by** reading the source of 5.3.7 and 6 against the README's known issues.

| Fault | Cause | Fix |
| --- | --- | --- |
| A plain `Redis` 5.3 waited for its read timeout after a rollback or refusal. | One earlier `pipeline()` ended [the reply forms for phpredis](phpredis-hangs-after-exec-error.md) for good. | Only the transaction itself decides: it gets those forms unless it was pipelined. |
| `exec()` of version 6 returned `false` for `UNKNOWNOUTCOME`, as for a conflict, so a retry loop could buy twice. | It discards any line that is no array header. | The connection closes without a reply. Only that makes both classes of both versions throw, and it is how Valkey shows an unknown outcome. |
| After a rollback of `multi()` inside `pipeline()`, later commands read the rest of the error. | That path has a buffer of 255 bytes. | An error of `EXEC` has at most 250 bytes on a connection without a name or `HELLO`. |

**What no server can fix.** `phpredis_hides_errors` in `test/knownbugs` shows these on Valkey too, so they moved to the clients page.

- `RedisCluster` returns `false` for every error except `CLUSTERDOWN`, after which libvalkey resends a write. Most unnamed clients resend after a disconnect. So no reply to a single write is safe for all of them. A plain `Redis` on a router throws.
- `rawCommand` of `RedisCluster`, and the methods of `Redis` that return arrays, throw for no error reply.
- A failed `multi()` inside `pipeline()` is an empty array. An array of errors would throw there, but redigo, whose bytes are the same, would report it as a success.
- 5.3 waits for its timeout after `CROSSSLOT` or a command that was not queued. A disconnect would end that, but break the correct clients that get these replies from Valkey.

**Test.** `TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes` in `test/clients`, directly and through a router.
