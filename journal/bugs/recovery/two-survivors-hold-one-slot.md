# Slots that two forced survivors both stored were never served again

**Found by** an independent check of the recovery fixes.

**Symptom.** Slots moved from shard 0 to 1 and then to 2. All three shards were forced on survivors that had missed their last migration.
Nobody served the slots, and they could not be migrated.

**Cause.** A shard released a slot only to an owner at the map's epoch, and reclaimed it only if no other shard had it. The two older owners
waited for each other.

**Fix.** A copy with a lower epoch no longer prevents the reclaim. The newer copy becomes the owner, and only then is the older one deleted.

Slots that moved from shard 0 to 1 and back are the subject of `journal/bugs/migration/returned-slot-served-from-old-copy.md`.

**Test.** `TestNewerOfTwoSurvivingCopiesOfASlotIsKept`.
