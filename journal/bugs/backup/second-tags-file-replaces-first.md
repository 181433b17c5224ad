# A second `--tags-file` replaced the first

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** The command restored only the second file, and succeeded.

**Cause.** The flags that refuse a second value lacked `--tags-file`, `--to-time` and `--resume`.

**Fix.** They refuse one. `--resume 0`, which restored the whole cluster if no tags were given, is refused too.

**Cost.** None.

**Test.** `TestMisreadLineOfATagsFileIsRefused` in `test/archive`.
