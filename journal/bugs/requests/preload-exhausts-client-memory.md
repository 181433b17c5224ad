# The preload of large reads took all client memory

One pipeline of `GET` for 4 MiB values that missed the cache made another client's `SET` fail with `OOM` at once.

**Found by** an independent test of the core.

**Cause.** Each of 16 preloaders copied a reply that the real run streams, and charged it to client memory without a claim.

**Fix.** A preloader has a budget of its own, 256 KiB, and ends a command that needs more.

**Cost.** The disk reads of larger values no longer overlap in full.

**Test.** `TestPreloadOfLargeValuesTakesNoClientMemory`.
