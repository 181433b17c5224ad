# The migration of a cold slot made a shard with slow syncs refuse writes

**Found by** an independent test of the [short backlog before a cutover](cutover-waits-behind-backlog.md), which had caused it. With syncs of 60 ms and 10 MB/s of writes, 1,684 requests failed in 10 s.

**Cause.** The limit took every slow commit for a queue, and fell to 256 KiB, although that shard needs a larger backlog to keep up.

**Fix.** It applies only to a shard whose backlog has reached the full 4 MiB, which already delays requests.

**Cost.** A slow shard with a smaller backlog could pause for over 500 ms at a cutover, until [a later fix](slow-source-prolongs-cutover.md).

**Test.** `TestMigrationShortensNoBacklogThatIsNeitherFullNorSlow`.
