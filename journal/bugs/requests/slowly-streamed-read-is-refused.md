# A router refused a read whose reply the node was still computing

**Found by** an independent test of the router. `ZRANDMEMBER key 100000` got `UNAVAILABLE` on an idle cluster, also in 0.5.0.

**Cause.** A node computes a reply beyond its first MiB in parts, and reported no progress once the reply had begun. A part took 250 to 500 ms. The router counted 100 ms of that as the request's own work, and waited only 250 ms for the next chunk.

**Fix.** While it computes a part, the node sends an empty `Data` frame every 250 ms, which counts as execution. With 1,000,000 members, 3 of 3 calls then took 2.9 to 4.6 s; before, 9 of 9 were refused.

**Cost.** None. A router of 0.5.0 takes the frame for a chunk.

**Test.** `TestNodeReportsProgressWhileItComputesAPartOfAReply`, and a row of `TestOnlyLongWorkOfItsOwnExtendsADeadline`.
