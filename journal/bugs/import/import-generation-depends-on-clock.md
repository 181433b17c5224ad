# `--restart` failed if the importer's clock had gone back

**Found by:** an independent reading of the importer.

**Symptom:** A slot refused a snapshot whose generation was lower than that of its marker.

**Cause:** Generations come from the clock, and ordered the requests.

**Fix:** The epoch orders them, and a generation only has to differ.

**Test:** `TestLaterImportEpochMayHaveALowerGeneration`.
