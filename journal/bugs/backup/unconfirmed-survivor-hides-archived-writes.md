# A forced recovery with an unconfirmed clock made the lost writes unrestorable

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** After `force-recovery` on a survivor that had restarted, a listed time before the loss was refused as inexact, and with `--allow-inexact-time` as a fork.

**Cause.** An unconfirmed clock continues from the last entry of its log, so the new timeline started before the end of the old one. Its inexact interval also applied to the old timeline.

**Fix.** Before an unconfirmed leader starts a timeline, it observes the shard's last timestamp in the archive. An interval applies only to the timelines that have its marker, unless it covers times before its first entry.

**Cost.** Such a leader starts a timeline only while the archive is reachable.

**Test.** `TestUnconfirmedSurvivorLeavesItsLostWritesRestorable` in `test/archive`.
