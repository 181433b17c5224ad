# `status` had no warning for a replica whose link dropped large packets

**Found by** an earlier test, without a script.

**How it showed.** A proxy stalled each connection of a follower at its first read above 1,400 bytes. 5 of 12 calls of `status` in 24 s had no warning. `ok-to-stop` refused correctly.

**Cause.** Each new connection carried heartbeats until the next large entry, and lag counted only from 10,000 entries.

**Fix.** A replica that is behind its leader and has applied nothing for 6 s gets a warning. An idle shard has nothing to apply, so every follower also has its leader echo 10 KB every 10 s. It warns if that times out twice while empty calls succeed.

**Cost.** Those calls, and one more connection for each follower.

**Test.** `TestLaggingReplicaRaisesAWarning`, `TestIdleShardWarnsOfALinkThatDropsLargePackets`.
