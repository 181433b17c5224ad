# node-redis's cached reads from followers reloaded the map without end

**Found by** an independent test of the stock clients.

**Cause.** A follower redirected tracked reads, and node-redis then tries the next replica instead of the address.

**Fix.** For that client a follower answers, and invalidates the keys with the reply. So only what the leader answers is cached.

**Test.** `TestFollowerAnswersAndInvalidatesTrackedReadsOfNodeRedis` in `internal/server`.
