# A node that gained leadership during its stop never handed it over (partly fixed)

**Found by** an independent check of the leadership and migration fixes. The node served until it closed its connections. ioredis then committed without its `WATCH`, and lost up to 39 increments.

**Cause.** The stop looked once at whether the replica served. A candidate does not, nor does a leader that has yet to apply its first entry. A follower could also win an election during the drain.

**Fix.** The stop waits for the end of a candidacy, and hands over by the Raft role. It looks again after the drain, and then drains again. A new leader first serves for 1 s, so that clients can follow the first change before the second.

**Cost.** A stop within 1 s of an election takes up to 1 s longer, and one with an election during the drain about 3 s longer.

**Still open.** ioredis still loses up to 25 increments at such a stop. It finishes the refresh of its slot map for the first change after the second, between `WATCH` and `EXEC`. Two quick transfers without a stop do the same.
An independent check sent `SIGTERM` within 1 ms of a transfer to the node, on an overloaded machine. Single runs overlap, so the gain of the delay is likely, but not proven.

| Lost increments for each stop (stops) | Before | Fix without the delay | Fix |
| --- | --- | --- | --- |
| An idle `WATCH` prolongs the drain | 14.6 (42) | 1.5 (102) | 0.6 (90) |
| No idle `WATCH` | 0.7 (132) | 1.6 (192) | 0.7 (150) |

**Test.** `TestNodeThatIsElectedDuringItsStopRedirectsBeforeItExits` in `test/control`, and `TestStoppingCandidateWinsAndTransfersLeadership` in `internal/raft/core`. No test covers the delay.
`watch_lost_after_two_leader_changes` in `test/knownbugs` shows the remainder.

**Later.** A [required watch](../../catalog.md) prevents the remaining lost update, and `TestRequiredWatchPreventsLostUpdates` runs the script with one.
