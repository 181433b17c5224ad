# Any panic of a command ended its node, and the resent command ended the next

**Found by** an independent test of the commands.

**Symptom.** Each of three defects in commands and scripts stopped a whole shard.

**Cause.** Nothing recovered a panic of a handler.

**Fix.** `Context.callHandler` recovers a panic if no frame above it belongs to a package of slotkv outside `internal/redis`. It
logs the stack and fails the request with `ERR internal error`, which a script cannot catch. A panic below a frame of the store,
the shard or the server stays fatal, because those may hold shared locks. [A later fix](corrupt-key-stops-its-shard.md) covers
the sweeper, visits of all slots and streamed replies. Test builds contain no panic, so that one fails the test.

**Test.** `TestPanicOfAHandlerRollsBackItsRequest` and `TestPanicBelowAFrameOfTheStoreIsFatal`.

**Why the rest stays fatal.** The store, the shard and the server unlock most mutexes without `defer`, and change the overlay and the open batch in several steps.
After a panic between two of those, a node that continued could replicate half of a transaction, or answer from it. A crash loses nothing, because the log holds only whole entries.
