# `--finish` failed if a stream with a consumer group expired during it

**Found by:** an independent test of the fixes to import and export. The `XPENDING` case was found by reading.

**Symptom:** From Redis 7.2 without `CLIENT PAUSE`, it failed after the whole comparison with "ERR The XGROUP subcommand requires the key to exist".

**Cause:** Since c3c9295, `--finish` copies each group's `entries-read` after the comparison, and any error was fatal. So was `NOGROUP` from the comparison's `XPENDING`.

**Fix:** The copy skips a missing key. `NOGROUP` is a difference, which is ignored if the key has expired on both sides.

**Test:** `TestFinishIgnoresAStreamThatExpiresDuringIt`.
