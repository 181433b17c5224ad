# Under memory pressure, a routed pop of 300 KB lost its result at a failover

**Found by** an independent test of the core. Beside three slow uploads, `LPOP` removed 300 elements and got `UNKNOWNOUTCOME`, although results of up to 1 MiB are stored.

**Cause.** While half of client memory is in use, a reply is streamed from 128 KiB on, and a streamed result cannot commit with its write.

**Fix.** The reply of a routed write is buffered up to 1 MiB whatever the pressure (`Context.StoresReply`).

**Cost.** Such a write waits for memory or gets `OOM` sooner.

**Test.** `TestResultOfAWriteIsStoredUnderMemoryPressure`.
