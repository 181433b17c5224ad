# `import files` refused the output of `valkey-cli --rdb -`

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** That program cannot truncate a pipe, so the transfer's end mark of 40 hexadecimal digits follows the checksum. The importer took it for an append-only file.

**Fix.** The importer leaves such a mark out. The checksum must still end the rest.

**Test.** `TestOnlyTheEndMarkOfATransferIsExcludedFromAFile` and `TestFileWithTheEndMarkOfATransferIsImported`.
