# `EXEC` returned null when the former expiry of a watched hash's field passed

**Found by** an independent check of client histories.

**Symptom.** The transaction failed although no field had changed or expired.

**Cause.** Raising the hash's lower bound on its fields' expiry marked the key as modified.

**Fix.** That write lists the key in `RewrittenKeys`, which still conflicts with a multi-entry write but notifies no watcher.

**Test.** `TestFormerExpiryOfAFieldModifiesNoKey`.
