# A drain left a controller that had been upgraded from 0.4.0

**Found by** an independent test of the operator's tools.

**Symptom.** `machine drain --zone` and `machine forget` succeeded while the zone's controller still voted.

**Cause.** Labels were stored only with a new process, which a leader of 0.4.0 had recorded without them.

**Fix.** Other labels are a new observation. Drains, their reports and replacements wait for the first observation of a leader.

**Test.** `TestLabelsOfAKnownControllerAreStored`.
