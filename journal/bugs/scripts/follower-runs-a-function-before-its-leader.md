# A slot ran a new function, and then did not find it

**Found by** the simulation's profile `functions`, in 2 of 446 schedules.

**Symptom.** During a `FUNCTION LOAD`, `FCALL_RO` on a follower ran the function, and a later call on the leader got `ERR Function not found`.

**Cause.** A follower can apply a committed entry before its leader. For keys the leader's overlay covers that time, but the catalog is not in the overlay.

**Fix.** Only the leader runs functions. Holding the leader's calls while a catalog entry is in flight would keep follower reads, but a refused `Activate` would have to end that hold.

**Test.** The mutant "a follower runs a function", which fails 19 of 30 schedules.
