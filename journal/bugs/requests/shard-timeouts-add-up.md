# `DBSIZE`, `KEYS` and `FLUSHALL` add up their waits for several shards (open)

**Found by** an independent test of the router. With a failover on one shard and another silent, `DBSIZE` took 2.6 s, and redis-py sent its pipeline again, with an `INCR` for a healthy shard.

**Cause.** `visitRange` gives each later call a whole timeout, even if the earlier one has only waited. No fix was attempted.

**Test.** The known bug `dbsize_adds_timeouts_of_shards`.
