# A node that gained leadership during its stop never handed it over (partly fixed)

**Found by** an independent check of the leadership and migration fixes. The node served until it closed its connections. ioredis then committed without its `WATCH`, and lost up to 39 increments.

**Cause.** The stop looked once at whether the replica served. A candidate does not, nor does a leader that has yet to apply its first entry. A follower could also win an election during the drain.

**Fix.** The stop waits for the end of a candidacy, and hands over by the Raft role. It looks again after the drain, and then drains again.

**Cost.** A stop with an election during the drain takes about 3 s longer.

**Still open.** The finder's script still loses 1 to 7 increments on an overloaded machine; it was not run on an idle one. In the traces, no connection closes. ioredis finishes the refresh of its slot map for the first change after the second, between `WATCH` and `EXEC`. Two quick transfers without a stop do the same. Delaying the handover by 0.5 or 1 s did not help under that load, so there is no delay. The script is `watch_lost_after_two_leader_changes.py` in `test/knownbugs`.

**Test.** `TestNodeThatIsElectedDuringItsStopRedirectsBeforeItExits` in `test/control`, and `TestStoppingCandidateWinsAndTransfersLeadership` in `internal/raft/core`.
