# An overloaded shard refused no request above 64 KiB, so clients resent them

**Found by** an independent stress test. With 600 redis-py clients, `socket_timeout=2` and values of 300 KB, hundreds of transactions applied twice without a fault.

**Cause.** Such a request had no timeout on the node, which extended its deadline whenever any other large request advanced.

**Fix.** It has the timeout of any request, and is refused as overload once it has waited half of that for memory. With the whole timeout, each admitted request would have no time left.

**Cost.** A burst of large writes gets refusals once its queue exceeds about 0.7 s. Before, it waited for up to 20 s.

**Test.** `TestLargeRequestIsRefusedWhenItsMemoryComesTooLate`, `TestQueueOfLargeWritesIsAnsweredWithinTheTimeout`.
