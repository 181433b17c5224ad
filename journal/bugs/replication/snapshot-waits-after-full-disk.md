# A replica whose disk had been full waited a minute for its snapshot

**Found by** a test of full disks.

**How it showed.** Another program filled the disk during a snapshot transfer and then freed it. The replica refused the next transfer for a minute.

**Cause.** It compared the free space with that before the transfer, which the release did not exceed.

**Fix.** It keeps the lower of the values before and after the transfer.

**Test.** `TestRestoreIsRetriedOnceAnotherWriterHasFreedItsSpace`.
