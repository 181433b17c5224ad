# redis-py's client-side cache refused every connection

**Found by** an independent test of the client libraries.

**Cause.** It requires Redis 7.4, and `HELLO` reported 7.2.4, as Valkey does.

**Fix.** slotkv reports 7.4.0. It has the data commands of that version: the expiry of hash fields, `HSCAN NOVALUES` and `XREAD` with `+`.

**Cost.** None.

**Test.** The reply to `HELLO` in `internal/server/commands_test.go`.
