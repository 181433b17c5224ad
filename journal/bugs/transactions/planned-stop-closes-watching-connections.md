# A planned stop closed watching connections, whose clients then committed unwatched

**Found by** an independent test of the stock clients, with `SIGTERM` for a leader between `WATCH` and `EXEC`.

**Cause.** The node closed its connections 300 ms after the handover. [Some clients then drop the watch](clients-drop-watch-by-themselves.md).

**Fix.** A stopping node waits up to 2 s more until no connection watches, so their `EXEC` returns null. A longer check-and-set, or a killed node, still meets the clients' fault.
Cost: an abandoned watch delays a stop by 2 s.

**Test.** `TestDrainWatchesWaitsForTheLastWatch` in `internal/server`.
