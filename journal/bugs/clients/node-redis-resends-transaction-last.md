# node-redis resent a redirected transaction after the write that followed it

**Found by** an independent check of the client fixes. At each handover or cutover, an unawaited transaction and a later `SET` both succeeded, and the transaction's value stayed. Valkey gives the same result.

**Cause.** Both get `MOVED`. In the client, the rejection of a transaction passes through more promises than that of a command, so it is resent last.

**Fix.** A command of node-redis that the barrier of a redirected transaction covers gets `UNAVAILABLE` instead of `MOVED`, so the client does not resend it.
Forwarding the commands of node-redis instead of redirecting them [failed for another bug](node-redis-fails-commands-at-handover.md).

**Cost.** At a cutover or handover, independent commands that are in flight behind a transaction of their slot fail too, unexecuted. A node cannot tell them from dependent ones.

**Test.** `TestCommandOfNodeRedisOvertakesNoRedirectedTransaction`.
