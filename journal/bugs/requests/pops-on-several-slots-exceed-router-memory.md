# Pops on several slots took a router beyond four times its client memory

**Found by** an independent test of clients, with 60 connections that each sent `BLPOP` with 250 keys of 1,000 bytes in two alternating slots, or 500 connections with 250 short keys of different slots.

**Cause.** A router splits such a pop into one attempt for each run of keys in a slot. Each repeats the earlier keys of its slot, so 250 kB became 16 MB, and each waits on a goroutine of its own.
Their size was compared with the budget, but never charged.

**Fix.** The attempts are charged before they are encoded, and until the command ends: three times their size, and 8 KiB for each beyond the first 16.

At first they were charged to the budget of all clients. An independent test of that fix showed that 240 idle workers then filled it, and that another client's pipeline lost 9,000 of 10,000 writes to refusals.
They now have a budget of their own, half as large. With `--client-memory 64MiB`, the peaks of the two floods are 174 and 154 MiB.
That test's script passes with the 130 workers that fit the budget; with its 240, the rest get `OOM`.

**Cost.** Such a pop gets `OOM` if the budget is full. At the default, about 135 clients can each wait on 250 slots. A pop on up to 16 slots with short keys is never refused.

**Test.** `TestPopsOnSeveralSlotsHaveTheirOwnMemoryBudget`.
