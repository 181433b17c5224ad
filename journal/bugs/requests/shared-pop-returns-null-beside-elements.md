# A pop on several slots returned null beside a filled list

**Found by** an independent test of the shared checks and probes. No release has it.

**Symptom.** 300 clients waited on 8 slots, and a push of 300 elements was acknowledged 0.3 s before their timeout. In three runs, 127 to 241 of them got null, and as many elements stayed in the list.
Release 0.6.0 served all, as the manual's "a round trip after the push" lets a client expect.

**Cause.** A wakeup passes from one waiter to the next, with a commit for each. A pop whose timeout came first returned null without reading its keys again.

**Fix.** The pop checks all its runs once more at its timeout. That check is shared too, and 400 workers with a timeout of 1 s still get no error.

**Test.** `TestPopOverSeveralSlotsTakesAnElementThatPrecedesItsTimeout`.
