# A planned stop discarded the replies of forwarded commands

**Found by** an independent test of the stock clients.

**How it showed.** ioredis had a watch on its connection when the leader got SIGTERM. In 11 of 20 stops it resent up to 256 `INCR` commands that had been committed.

**Cause.** A forwarded group commits before the turn of its later commands. A kill between two turns closed the connection with their replies still stored.

**Fix.** A kill takes effect after the last stored reply. That covers `CLIENT KILL` and a password reload too; up to 255 buffered commands between the stored replies still run.

**Test.** `TestKilledConnectionGetsTheRepliesOfItsForwardedPipeline` (removed in 95bd76b0).
