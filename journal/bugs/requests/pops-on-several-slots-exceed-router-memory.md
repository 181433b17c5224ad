# Pops on several slots took a router beyond four times its client memory

**Found by** an independent test of clients, with 60 connections that each sent `BLPOP` with 250 keys of 1,000 bytes in two alternating slots, or 500 connections with 250 short keys of different slots.

**Cause.** A router splits such a pop into one attempt for each run of keys in a slot. Each repeats the earlier keys of its slot, so 250 kB became 16 MB, and each waits on a goroutine of its own.
Their size was compared with the budget, but never charged.

**Fix.** The attempts are charged before they are encoded, and until the command ends: three times their size, and 8 KiB for each beyond the first 16.
With `--client-memory 64MiB`, the peaks of the two floods are 240 and 204 MiB.

**Cost.** Such a pop gets `OOM` if the budget is full. At the default, about 270 clients can each wait on 250 slots. A pop on up to 16 slots with short keys is never refused.

**Test.** `TestPopsOnSeveralSlotsShareTheMemoryBudget`.
