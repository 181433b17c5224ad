# Delayed requests of a live import overwrote or expired clients' writes

**Found by:** an independent test of import and export.

**Symptom:** After a network outage during `--finish`, retransmitted `PEXPIREAT` requests expired 2,285 of 60,000 keys that clients had written since.
A paused `--finish --repair` that continued after `import release` deleted 1,000 of 1,000 new keys. The test also reported a snapshot that loaded
after `import abandon`.

**Cause:** The fence admitted the importer, but its absence did not exclude it, and no write named its import.

**Fix:** Every write carries the import's ID and an epoch, and checks the fence in its transaction (docs/design/import.md). An ID alone was not
enough, because a request of a failed `--finish` could arrive after the next one's comparison. The protocol changed: a live import needs cluster
version 4, and the command of 0.3.0 is refused. Each run first writes its epoch to all slots.

**Test:** `TestReplayedWritesOfALiveImportChangeNothing`, which repeats the recorded writes before each later one and after the end.
