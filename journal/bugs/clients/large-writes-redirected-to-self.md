# Large writes got `MOVED` to the same node while a cutover waited for a long command

**Found** by an independent test of migrations. During a `ZUNIONSTORE` on one moving slot, a `SET` of 600 KB on another got 12 redirects and took 5.6 s.

**Cause.** A hold that met a multi-entry write delayed all new ones until the cutover.

**Fix.** The delay ends after 200 to 300 ms, and the next attempt follows 400 ms later. That `SET` took 0.3 s. The cost: long builds that overlap without a gap for 60 s now roll the migration back.

**Test.** `TestLongMultiEntryWriteDelaysOthersBriefly`.
