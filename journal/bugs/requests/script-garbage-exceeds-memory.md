# The garbage of scripts took a node to almost twice `--memory`

**Found by** a review of the uncharged memory. 16 clients whose scripts copied a string of 4 MB in a loop took a node with `--memory 256MiB` to 459 and 464 MiB.

**Cause.** Only reachable values are charged. The runtime's memory limit is soft, and such copies outpace a concurrent collection.

**Fix.** After each 4 MiB that a script allocates, it waits for a collection if the heap is above that limit. The peaks were then 269 and 286 MiB.
A run stops doing so after four collections in a row that leave the heap above the limit. Collecting at each of the limiter's samples gave 254 MiB,
but would also slow scripts that allocate nothing.

**Cost.** Such a script is slower on a node that is at its limit, and holds its locks meanwhile.

**Test.** `TestOnlyAScriptThatAllocatesMegabytesWaitsForTheCollector`.

**Later.** An independent test reached twice `--memory` with runs of just under 4 MiB each. The allocations of runs above 256 KiB now add up (`TestAllocationsOfLargeRunsAddUp`). The expected failure `script_garbage_exceeds_memory` shows what remains.
