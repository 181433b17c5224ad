# A durability marker on a disk proved an old snapshot, and an unlinked one went unnoticed

The first lost an acknowledged write, and the second stopped a shard at a clean restart.

**Cause.** Nothing checked the type of `/dev/shm`, and the log kept writing to its open file.

**Fix.** A marker is read or created only on a tmpfs. The log checks its path each second and at a stop, and creates it again.

**Test.** `TestOnlyATmpfsHoldsDurabilityMarkers` and `TestUnlinkedDurabilityMarkerIsCreatedAgain`.
