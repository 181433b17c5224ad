# A read-only script could change the results of later scripts, and write through them

**Found by** independent tests of the limits and of the commands.

**Symptom.** After a stack overflow in `coroutine.resume`, or a yield across a Go function, `coroutine.running` returned the
pooled thread of `pcall`. Values that the script pushed on it became the results of another client's `pcall`.

**Cause.** `resume` restored the current thread only on a normal return. gopher-lua lets a coroutine yield from a nested
instruction loop, which corrupts its frames. The interpreter returned to the pool in either case.

**Fix.** `resume` restores the thread in a deferred call. `yield` raises Lua 5.1's error unless every frame below it is at a call
instruction. An interpreter that has created a coroutine, caught a Go panic or grown the stack of a `pcall` is not reused, so each
such run pays for a new interpreter. As in Lua 5.1, a coroutine's body must be a Lua function, and at most 200 run nested.

**Test.** `coroutine_test.go` of `internal/redis/script`, and the coroutine rules of the differential test.
