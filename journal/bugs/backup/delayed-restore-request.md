# A delayed request of a failed restore reverted later writes, or fenced slots again

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The packets of a `restore --tag` were lost until it gave up. A repetition succeeded and a client wrote. Then the kernel retransmitted the
first request, which reverted the write. A fence request did the same to 2,048 slots.

**Cause.** A slot or tag remembered only the ID of its latest restore, and accepted any other as a new one.

**Fix.** A release needs the exact ID of the slot's restore.
Requests that fence a slot or write a tag need a lease from the slot's leader ([design](../../../docs/design/backup.md#delayed-requests)), and a job loads
scripts only while its fence stands. A stored precondition was rejected: it admits a late request as long as no other restore has followed, and `FLUSHALL`
erases it. A paused command now also notices a later restore before it deletes anything. Cost: one more round trip for each such request, one more inspection of
the slots while they are fenced, and a shard at cluster version 4 refuses the `restore` command of 0.3.0. A leader of 0.3.0 grants no leases, so it keeps the
bug.

**Test.** `TestReplayedRestoreRequestsChangeNothing` replays every write request after each later one. Also `TestPausedRestoreKeepsTheWritesAfterALaterOne` and
`TestLeaseEndsWithItsDurationAndItsTerm`.
