# A spare of release 0.3.0 was chosen for a shard that it cannot join

**Found by** a developer, by reading the code.

**How it showed.** In a test of the controller, the repair of a shard with cluster version 4 chose such a spare over a current one.

**Cause.** The choice ignored releases.

**Fix.** A member reports its group's cluster version, and a spare below it is not usable.

**Test.** `TestRepairAndReplacementSkipUnusableSpares`.
