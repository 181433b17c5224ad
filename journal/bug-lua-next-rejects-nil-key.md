# Lua's `next` rejects a key that was only assigned nil (open)

**Found by** a comparison with Valkey.

**Symptom.** `local t = {} t.a = nil return next(t, 'a')` raises an error. Valkey accepts it.

**Cause.** Not established. Valkey's Lua creates a key even for an assignment of nil.

**Tried.** No fix was attempted.

**Test.** The known bug `replies_differ_from_valkey`.
