# A script that stored `nil` at absent keys exceeded `--memory`

**Found by** an independent test of the commands.

**Symptom.** `t[long_key] = nil` in a loop took a node with `--memory 256MiB` to over 600 MiB.

**Cause.** The [table's layout](lua-length-with-gaps.md) kept each key, and only keys that the table had held were measured.

**Fix.** For such a key the layout keeps only its type and hash.

**Test.** `TestLayoutRetainsNoKeyAtWhichOnlyNilWasStored`.
