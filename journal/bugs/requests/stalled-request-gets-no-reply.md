# A request waited for a stalled disk even after a handover (open)

**Found by** a review of [the fix for a stalled former leader](stalled-former-leader-is-silent.md).

**Cause.** A read of a table cannot be cancelled, and the blocked worker owns the connection.

**Attempt, undone.** In 400e1e5e a former leader closed such a connection unless it had a watch or an unanswered write. An independent test showed that redis-py then resends its whole pipeline,
including the writes whose replies it has read, so they applied twice. A node cannot see where a client's pipeline began, and a delay is better than a repeated write.

**Test.** The known bug `request_waits_for_stalled_disk`, which blocks the reads of tables with fanotify.
