# A short read of a table during an import deleted other slots' keys

**Found by** an independent test of the storage engine.

**How it showed.** One table of a running leader lost its second half, and the shard then imported a slot within that table's key range. `GET` returned nothing for 1,753 of 2,000 acknowledged keys, and `status` had no warning.

**Cause.** Pebble 2.1.7 ignores the iterator's error when it looks for the keys beside an excised range (`determineLeftTableBounds`), and drops them from its manifest. The guard that makes such a read fatal exempted `io.EOF`.

**Fix.** A table is immutable and no reader asks for bytes beyond its size, so every short read of one is now `ErrCorruption`, also outside an excise. The replica is then repaired from its peers. Pebble's other excises, at an ingestion and in a delete-only compaction, are off.

**Test.** `TestExciseStopsAtABlockThatItCannotRead/short_read`; without the fix the excise succeeds.
