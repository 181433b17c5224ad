# An export dropped live keys by the clock of the operator's machine

**Found by:** an independent test of import and export.

**Symptom:** With that clock two hours ahead, the file lacked 100 of 100 keys with a TTL of one hour.

**Cause:** The exporter compared expiry times with its own clock.

**Fix:** It writes every stored key with its expiry time, and the loading server decides. The export of an old backup is therefore larger.

**Test:** `TestExportIgnoresTheLocalClock`.
