# A busy ioredis applied a write twice at a planned stop

**Found by** an independent check of planned stops. The client sent `INCR`, blocked its event loop for 1 s, and sent further commands.

**Cause.** The node had delivered the reply, and closed the socket 250 ms later. The client's next writes failed before it had read the reply, so it sent `INCR` again.

**Fix.** A stopping node discards the input of ioredis until the client closes the connection, which it does after reading the replies and the end of file.

**Cost and limit.** Such a client delays a stop by up to 3 s. One that is busy for longer still repeats the write, as after any broken connection.

**Test.** `TestCloseAcceptsInputUntilIoredisCloses` in `internal/server`.
