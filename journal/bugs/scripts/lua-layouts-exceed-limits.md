# Tracking the layout of Lua tables made valid scripts exceed their limits

**Found by** an independent test of the commands.

**Symptom.** After the [fix of `#`](lua-length-with-gaps.md), 100,000 tables `{[1] = i, [2] = i}` exceeded the memory limit, and 100,000 shifts of a queue of 1,024 elements the time limit. Both ran on 0.3.0.

**Cause.** Each layout was charged 1 KB. Lua rehashes a queue whose length is a power of two at every store, and the layout did too.

**Fix.** A run has a budget of 4 MiB for creating and rehashing layouts, outside its memory limit. Beyond it, only a store past a gap creates a layout, as in 0.3.0, and
a layout of over 16 keys keeps its array size. `#` of a table with gaps is then a valid border, but not always Valkey's; `replies_differ_from_valkey` shows that.
Valkey's border for every table needs a layout for every table, which is what failed here. A larger budget only moves the threshold, and Lua 5.1's manual allows any border.

**Test.** `TestLayoutOfAQueueTakesBoundedWork`, `TestLayoutsOfDenseTablesDoNotCountAgainstTheMemoryLimit`.
