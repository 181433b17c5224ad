# `import files` omitted the scripts of a shard whose lowest slot had moved

**Found by** an independent test of the operator's tools.

**How it showed.** The command succeeded, and `EVALSHA` got `NOSCRIPT` on one shard.

**Cause.** One slot stood for each shard, and was chosen at the start.

**Fix.** The importer reads the slot map before and after each script, and loads it again if those slots have changed.

**Test.** `TestFileImportLoadsScriptsOnEveryShard/migration`.
