# `EXEC` committed although a watched key of another slot had changed

A transaction checked the watches outside its slot only at its start, and locked none of their keys.

**Symptom.** During a slow script inside `MULTI`, a `SET` of the watched key was acknowledged, and a follower then returned the state before the transaction. `EXEC` succeeded in 10 of 10 rounds.

**Fix.** The transaction takes the mutexes of all watched slots while it joins the batch, and checks its watch there. Writers now notify under that mutex.
A hold of a watched slot counts as a conflict, and a later hold waits for the transaction. The mutexes that serialized such transactions are gone.
Locking the watched tags was rejected: it would stall their writers for the whole script, and would not stop a handoff.

**Test.** The simulation's profile `cross-slot watch`, and its mutant.
