# A segment went to the bare mount point

**Found by** an independent test of the archive on real processes.

**How it showed.** After an unmount during a write, no time of the shard was restorable until the next audit.

**Cause.** The writer checked the archive's ID only before the write.

**Fix.** It checks the ID after each segment, base and marker too, and repeats the write otherwise. The audit finds what an unmount and a mount within one write could still lose.

**Cost.** One more read for each write to a directory.

**Test.** `TestWriteToTheMountPointOfAnUnmountedDirectoryFails` in `internal/node/archiver`.
