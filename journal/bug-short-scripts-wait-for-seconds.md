# On a slot that short scripts overload, accepted requests take seconds (open)

**Found by** an independent check of the scheduler. Release 0.3.0 has it too.

**Symptom.** 1,500 connections repeated a script of 4 ms on 150 hash tags of one slot, on a leader with two processors. Accepted requests took a median
of 4.5 s and up to 12 s, instead of being refused after 400 ms.

**Cause.** A long script, and each request that waits for its tag's lock, suspends its turn. Hundreds of further requests then start, because the limit
of `mayStart` follows `--memory`. A started request is never refused, and its wait for the lock has no deadline.

**Tried.** A limit of 64 started requests gave, in one run, a median of 0.8 s, a maximum of 2.5 s and about 18% fewer completions. It was not kept:
it also limits a slot's held requests at a cutover, and its reads on followers.

**Test.** The known bug `short_scripts_wait_for_seconds`.
