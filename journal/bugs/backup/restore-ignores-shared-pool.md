# The space check of a restore did not add up the subvolumes of one pool

**Found by** a developer, by reading the check.

**How it showed.** It was not shown with a restore. ZFS datasets and Btrfs subvolumes each report the free space of the whole pool.

**Cause.** The device number of `stat` identified a file system, and each subvolume has its own.

**Fix.** The directory's entry in `/proc/self/mountinfo` gives the Btrfs superblock or the ZFS pool. That needs Linux 5.8. Cost: subvolumes with separate quotas count as one disk,
so a restore that fits can be refused. It can then be run for one shard's `--slots` at a time.

**Test.** `TestSubvolumesOfOnePoolShareAnID`, on mount entries. No real pool was tested.
