# `migrate --slots A --slots B` moved only B

**Found** by an independent test of the operator's commands.

**Cause.** The last value of the flag replaced the others. So it did in `restore`, `export` and `bench`.

**Fix.** All slot flags share one type, which adds each value to the set.

**Test.** `TestRepeatedSlotsFlagMovesAllSlots` in `test/migration`.
