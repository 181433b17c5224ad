# A request waited for a stalled disk even after a handover (partly fixed)

**Found by** a review of [the fix for a stalled former leader](stalled-former-leader-is-silent.md).

**Cause.** A read of a table cannot be cancelled, and the blocked worker owns the connection.

**Fix.** A node with a stalled store that does not lead closes a connection whose request has outlasted three checks, so that its client turns to the leader.
The cancellation and the request's commit exclude each other, so a client may resend the request.

**Cost.** Two atomic operations for each command. The client sees a disconnect about 3 s after the handover.

**Test.** `TestStalledRequestIsDisconnectedOnlyIfItsClientMayResendEverything`.

**Still open.** A request under `WATCH`, or behind an executed write of its pipeline, waits. After a disconnect, stock clients would drop that watch or repeat that write, which is worse than the delay.
The known bug `request_waits_for_stalled_disk` shows the first. It blocks the reads of tables with fanotify.
