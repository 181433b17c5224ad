# 64 large transactions or scripts exceeded `--memory` by a third

**Found by** 64 connections that each ran a transaction or script of 50 MB at `--memory 512MiB`: the leader peaked at 581 to 682 MiB. 0.4.0 has it too.

**Cause.** A heap profile had 479 MB of write buffers, where client memory is 128. A request that is refused memory rolls its writes back, which clips the
capacity of its buffer, so that earlier values stay intact. `reset` judged by that capacity, and kept the allocation for reuse. Each request that waited for
the lease so held its last buffer without a charge. The larger buffers of 0.5.0 made it worse.

**Fix.** The set remembers the capacity that it has clipped. The peak is now 446 to 472 MiB, and twice as many of the requests commit within their 20 s, because the collector no longer runs continuously.

At `--memory 256MiB` the peak was then still 276 to 288 MiB (0.4.0: 367). Each request also kept 2 MB of outgrown buffers for the pool. A set above 1 MiB now leaves those to the collector: 243 and 247 MiB.

**Tests.** `TestResetReleasesALargeBufferAfterTruncate` and `TestLargeSetKeepsNoOutgrownBuffer` in `internal/storage`.
