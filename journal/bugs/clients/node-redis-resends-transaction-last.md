# node-redis resent a redirected transaction after the write that followed it (open)

**Found by** an independent check of the client fixes. At each handover or cutover, an unawaited transaction and a later `SET` both succeeded, and the transaction's value stayed. Valkey gives the same result.

**Cause.** Both get `MOVED`. In the client, the rejection of a transaction passes through more promises than that of a command, so it is resent last.

**Attempt, undone.** In cff32202 a command behind a redirected transaction got `UNAVAILABLE` instead of `MOVED`. An independent test still reordered 86 of 96 lists, and 182 independent commands failed.
The client seems to update its map before it resends, so newer commands go straight to the new leader, which cannot know of the earlier ones. Plain unawaited commands are reordered in the same way.
Forwarding instead of redirecting [failed for another bug](node-redis-fails-commands-at-handover.md).

**Test.** The known bug `node_redis_resends_transaction_last`.
