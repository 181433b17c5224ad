# A direct `SPUBLISH` starved the writes of a moving slot, and failed its move

**Found by** an independent test of migrations, on real processes.

**Cause.** With a message log, `SPUBLISH` writes to its slot. The throttle charged those writes, but refused only commands with the flag of a write.

**Fix.** The append to the log checks the throttle.

**Cost.** A direct `SPUBLISH` to a throttled slot that has had a routed subscriber can be refused.

**Test.** `TestThrottleRefusesAPublicationThatIsStored` in `internal/server`.
