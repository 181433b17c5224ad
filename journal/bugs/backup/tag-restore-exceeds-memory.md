# `restore --tag` took a node beyond its `--memory`

**Found by** an independent test of backups and restores.

**How it showed.** A tag of 30 MiB took a node with `--memory 256MiB` to 323 MiB.

**Cause.** The restore is one transaction, but was exempt from the memory limit of a client's.

**Fix.** The leader refuses a tag above a twentieth of its `--memory`, the documented need of a transaction, before the records are sent. Cost: below 640 MiB, some tags under 32 MiB need more memory or `--slots`.

**Test.** `TestTagRestoreIsRefusedBeyondTheMemoryOfATransaction`. The original script, adapted to accept the refusal and to restore the largest permitted tag, peaks at 234 MiB.
