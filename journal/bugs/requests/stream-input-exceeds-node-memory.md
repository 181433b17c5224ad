# Logins and incomplete frames took a node beyond its memory

1,024 logins of 1 MiB on one stream, or 1,000 streams with an incomplete frame, took a node with `--memory 256MiB` above 1 GiB.

**Found by** an independent test of the guards and limits.

**Cause.** A stream kept each password whole, and allocated the announced size of a frame. Neither was charged.

**Fix.** A login has at most 16 KiB, and only the hash of its password stays. Logins and incomplete frames share a quarter of client memory. Beyond it the node closes the streams that have not completed a frame for the longest time. Refusing new frames instead would have let idle streams exclude the routers.

**Cost.** A read that ends within a frame above 8 KiB takes a node-wide mutex. A closed stream costs its router a dial and fences.

**Test.** `TestIncompleteFramesAndLoginsCloseTheirStreamsBeyondABudget`, `TestFrameBeyondItsLimitsClosesTheStream`.
