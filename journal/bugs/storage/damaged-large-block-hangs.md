# One flipped bit in a large field hung its hash tag for minutes

**Found by** an independent test of damaged disks.

**How it showed.** A bit flipped in a hash field of 8 MB on the leader. No command of that hash tag was answered within 60 s, nothing was logged, and `status` was healthy.

**Cause.** After a checksum mismatch, Pebble searches for the flipped bit by computing the checksum of the whole block 327,680 times. It has no option against that.

**Fix.** The file under Pebble verifies each read of 16 KiB or more first, and fails it if the table's index lists that range as a data block. This covers lookups, iterators, compactions, salvages and the scrubber; replacing the two direct calls would have missed the last four. The first version did not mark the error as Pebble's corruption, so an excise ignored it; the test now covers that. **Cost:** such a block's CRC is computed twice.

**Test.** `TestDamagedLargeBlockFailsEveryReader`.
