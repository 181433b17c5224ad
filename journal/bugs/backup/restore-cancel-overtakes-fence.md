# An interrupted restore left slots fenced although it reported their release

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** Ctrl-C arrived while a fence request waited for a client's large `ZUNIONSTORE`. 1,948 slots stayed fenced.

**Cause.** The cancel overtook the fence request, and did nothing on the slots that were not fenced yet.

**Fix.** A cancel ends the slot's lease, in the slot's transaction, so the rest of the fence request does nothing.

**Test.** `TestDelayedFenceIsIgnored`.
