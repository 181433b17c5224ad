# A library's top-level settings applied only to some calls

**Found by** a tester of channels and users, on real processes.

| Situation | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `cjson.encode_number_precision(3)`, `FCALL` returned 1.23 and then 1.23456. `math.randomseed` and `redis.setresp` varied too. | A cached callback skips the top level, and each run resets the settings | Such a callback is not cached | `TestFunctionCallsShareNoState` |
