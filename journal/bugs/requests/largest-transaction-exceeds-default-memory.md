# A transaction within the limit of 64 MB got `OOM` at the default memory

**Found by** a comparison of the manual's promises.

**Symptom.** At `--memory 1GiB`, an `MSET`, `HSET` or `SADD` of 50 MB in values of 50 or 100 bytes got `OOM`, as did a `MULTI` with two hash values of 32 MB.

**Cause.** The input, the arguments, the effects and their indexes took up to 400 MB, and client memory is 256 MiB. The charge also added up two copies that never exist together.

**Fix.** The buffers of the input and of the effects stop growing at their limits, and are charged accordingly. A write that is refused although it holds most of client memory
runs again with memory that the record cache lends it. With a full cache, eleven such transactions peaked at 917 of 1,024 MiB.

**Cost.** Such a write runs twice, and evicts up to half of the record cache.

**Computed elements.** This entry used to say that a transaction which computes several million tiny elements can still get `OOM`. An attempt to show that at `--memory 1GiB` failed.
In `MULTI`, `SUNIONSTORE` of 2.4 million members of 3 bytes committed, as did `COPY` of 3.34 million empty list elements, which is the smallest write at the limit of 64 MB. The node peaked at 910 MiB.
That is charged about 430 MB of the 470 MB that client memory and the loan provide, so it needs nearly the whole loan. A cache that connections have already shrunk lends less, which was not tested.

**Test.** `TestWriteBeyondClientMemoryBorrowsFromTheRecordCache` and `TestLargestEffectsAreChargedTheirLastTwoBuffers`.
