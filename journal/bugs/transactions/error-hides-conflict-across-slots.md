# EXEC across slots returned a script's error in place of a conflict

**Found by** an independent test whose writers changed a watched key and a checked key together. 89 of 9,000 transactions got the error.

**Cause.** The router trusted a part with watches that was done before the failure. A read holds no lock, and an older transaction may abort a prepared part.

**Fix.** Before it reports an error, the router ends those parts. It repeats the attempt if one had lost its note or lock.

**Test.** `TestErrorNeverHidesAConflictOfAnotherPart` in `internal/router`.
