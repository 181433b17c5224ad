# A channel's messages arrived out of order

**Found by** an independent test of the stock clients. Four connections ran a script that increments a version and publishes it.

**Cause.** Each publisher broadcast its own messages when its replies were sent, and nothing ordered the publishers.

**Fix.** A message joins one queue while its transaction holds its locks. Whoever learns an outcome broadcasts all that are confirmed, in that order, so no message waits for another's publisher.

**Test.** `TestMessagesArriveInTheOrderOfExecution` in `internal/server`.
