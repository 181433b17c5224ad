# Large writes stopped the expiry of all keys of their slot

**Found by** an independent test of the commands.

**Symptom.** Expired keys accumulated while four clients wrote values of 600 KB to one tag.

**Cause.** Every step of the sweeper was refused while the slot had a multi-entry write.

**Fix.** A step is refused only if it changes a key that such a write has locked, collects garbage in its tags, or locks the whole
slot. The sweeper continues with the next key. Each part of a spilled transaction requests its sweep again, so the horizon cannot
pass an index entry of a later part.

**Test.** `TestMultiEntryWriteDelaysOnlyTheExpiryOfItsKeys`.
