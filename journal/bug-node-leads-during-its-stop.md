# A node that gained leadership during its stop never handed it over

**Found by** an independent check of the leadership and migration fixes. The node served until it closed its connections. ioredis then committed without its `WATCH`, and lost up to 39 increments.

**Cause.** The stop looked once at whether the replica served. A candidate does not, nor does a leader that has yet to apply its first entry. A follower could also win an election during the drain.

**Fix.** The stop waits for the end of a candidacy, and hands over by the Raft role. It looks again after the drain, and then drains again. A new leader first serves for 1 s, so that clients can follow the first change before the second.

**Cost.** A stop within 1 s of an election takes up to 1 s longer, and one with an election during the drain about 3 s longer.

**Still open.** The finder's script still loses 1 to 7 increments on an overloaded machine; it was not run on an idle one. In the traces, no connection closes. ioredis finishes the refresh of its slot map for the first change after the second, between `WATCH` and `EXEC`. Two quick transfers without a stop do the same. Delays of 0, 0.5 and 1 s all failed under that load. The script is `watch_lost_after_two_leader_changes.py` in `test/knownbugs`.

**Test.** `TestNodeThatIsElectedDuringItsStopRedirectsBeforeItExits` in `test/control`, and `TestStoppingCandidateWinsAndTransfersLeadership` in `internal/raft/core`. No test covers the delay of 1 s.
