# An item was sold twice although its inventory required a watch

**Found by** an independent test of required watches.

**Symptom.** ioredis dropped its `WATCH` at a failover, and another client sold the item. `HDEL inventory sword` and `INCRBY gold 30` then committed again.

**Cause.** Only a change of a key needed the watch. The `HDEL` changed nothing, precisely because of the conflict.

**Fix.** Each key that a write command targets needs its watch, whatever the data. `KeySpec` says which keys are only sources.

**Test.** `TestWriteWithoutEffectNeedsItsWatch` and `TestSourceKeyOfAWriteNeedsNoWatch` in `internal/redis/command`.
