# A read-only user's request took a controller to 638 MiB

**Found by** an independent test of resource limits.

**How it showed.** The request was a `migration.list` of 20 MB.

**Cause.** Nodes relayed report requests of any size, and the controller searched the list of IDs for each migration.

**Fix.** A node refuses a report request above 256 KiB, and the search is binary.

**Test.** `TestMigrationCommands`.
