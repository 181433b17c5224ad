# An imported table that is damaged on every replica stops its shard (open)

**Found by** an independent test of disk faults; release 0.3.0 has it too.

**Symptom.** All three nodes of a destination were killed before their next checkpoint, and a different bit flipped in each copy of one
imported table. They waited for that table forever.

**Cause.** The replay needs the whole file, and a salvage covers only the data of a checkpoint.

**Attempts.** Both were only reasoned about. An earlier checkpoint gains little, as one already follows within about 30 s of an import's
end. Assembling the file from three damaged copies needs a new transfer of ranges. The shard must be recovered from a backup.

**Test.** The script `damaged_import_is_not_salvaged` of the known bugs, an expected failure.
