# A planned stop dropped the replies of committed commands

**Found by** an independent test of the stock clients. A client that read `LPOP queue 1000` steadily got 473 elements, and none was left in the list. ioredis with a busy event loop applied `INCR` twice.

**Cause.** After the node began to close a connection, a write failed as soon as the socket was full. Replies that the kernel still held were also lost if the client sent more input after the close.

**Fix.** A stopping node finishes its writes, and keeps each connection until the client's kernel has acknowledged them, for at most 3 s in total.
`CLIENT KILL`, an overflowing subscriber and a closed store still end a write at once.

**Cost.** A client that does not read delays a stop by 3 s. One that needs longer still loses the rest, and sees a broken connection.

**Test.** `TestCloseDeliversTheReplyOfACommittedCommand` and `TestCloseDisconnectsAClientThatDoesNotRead` in `internal/server`.
