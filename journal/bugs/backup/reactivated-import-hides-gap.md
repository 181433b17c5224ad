# A slot that was activated again after a forced recovery hid a gap

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A migration's destination was forced to a survivor that lacked the activation, during an outage of the archive.
A restore of the slot to a time after the first activation succeeded, and omitted the acknowledged writes since.

**Cause.** The archive lacked the span of the first activation, so it linked the second one to the source's handoff, as if the slot had not changed in between.

**Fix.** After a gap, a shard links no import whose handoff precedes its new timeline. Those slots have a gap from the handoff until their base.

**Cost.** They have that gap even if there was no first activation, which the survivor cannot know.

**What remains.** The rule compares timestamps of two shards. It fails if the survivor's clock is behind the source's by more than the time from the handoff to the recovery.

**Test.** `TestImportWhoseHandoffPrecedesAGapContinuesNoHistory` in `internal/node/archiver`.
