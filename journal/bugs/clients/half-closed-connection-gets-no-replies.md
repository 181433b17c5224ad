# A router dropped the requests of a half-closed connection

**How it showed.** `printf 'PING\r\n' | nc -N` printed nothing, or only the replies that needed no node.

**Cause.** The router took every end of file for a client that had timed out.

**Fix.** Reads run, and each write gets its outcome. [The options](../../router-restarts-and-storms.md#half-closed-connections) say which writes run.

**Tests.** `internal/router/half_close_test.go`.
