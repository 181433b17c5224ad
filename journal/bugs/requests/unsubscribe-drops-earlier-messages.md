# `UNSUBSCRIBE` discarded messages whose `PUBLISH` had counted the client

**Found by** an independent test of the message log, on real processes.

**Cause.** The subscription ended at once, while those messages were still in the log or in the connection's queue.

**Fix.** The router first polls to the end of the log, and delivers the queue.

**Cost.** One further round trip for `UNSUBSCRIBE`.

**Test.** `TestUnsubscribeFollowsTheMessagesThatWerePublishedBeforeIt` in `internal/router`.
