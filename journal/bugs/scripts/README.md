# Bugs of scripts

Common causes:

- Lua 5.1's unspecified behavior, such as the length of a table with gaps, differs in gopher-lua.
- The limits on time and memory were checked between instructions, while one instruction has no bound.

<!-- Generated by `go test ./test/reference -update`. Do not edit below. -->

- [A script that raised the missing result of a yield crashed the node](coroutine-error-crashes-node.md)
- [A routed `SCRIPT FLUSH` between a handoff and its activation kept a script](flush-before-activation-keeps-script.md)
- [A script survived `SCRIPT FLUSH` in other routers](flush-misses-other-routers.md)
- [With 8,192 slot ranges, a routed `SCRIPT LOAD` took 0.8 s](fragmented-map-slows-script-load.md)
- [A transaction that was open during a router's restart ran a flushed script](handed-over-transaction-runs-flushed-script.md)
- [A script that had run for 10 ms blocked its hash tag while it sorted](long-script-sorts-under-tag-lock.md)
- [Several Lua library functions differed from Lua 5.1 in edge cases](lua-base-functions-differ.md)
- [A Lua line comment that starts with `--[=` was a syntax error](lua-comment-refused.md)
- [A Lua table could not hold the keys 1048576 and 1048577](lua-consecutive-ids-refused.md)
- [One store at a large index took a tenth of a script's time limit](lua-gap-allocates-array-repeatedly.md)
- [A script with 100,000 small tables ran into its time limit](lua-heap-measured-after-every-instruction.md)
- [A script that stored `nil` at absent keys exceeded `--memory`](lua-layout-retains-absent-keys.md)
- [Tracking the layout of Lua tables made valid scripts exceed their limits](lua-layouts-exceed-limits.md)
- [Lua's `#` of a table with gaps differed from Valkey's (partly fixed)](lua-length-with-gaps.md)
- [Lua's arithmetic returned 0 instead of -0](lua-negative-zero.md)
- [Lua's `next` rejected a key that was only assigned nil (partly fixed)](lua-next-rejects-nil-key.md)
- [Scripts that stored nil in new fields exceeded `--memory`](lua-nil-fields-exceed-memory.md)
- [A script that drained a list with a named field exceeded its time limit](lua-queue-with-named-field-times-out.md)
- [`table.sort` ordered equal elements differently from Valkey](lua-sort-orders-ties-differently.md)
- [A running migration undid `SCRIPT FLUSH`](migration-reverts-script-flush.md)
- [One library call escaped a script's time limit](number-conversion-escapes-time-limit.md)
- [A pause of the node during a disk read failed a short script](pause-counts-against-script-time-limit.md)
- [A read-only script could change the results of later scripts, and write through them](script-corrupts-pooled-interpreter.md)
- [A script could hold a gigabyte of error messages](script-exceeds-memory-limit.md)
- [A script with slow instructions ran for a multiple of its time limit](script-exceeds-time-limit.md)
- [A routed `SCRIPT EXISTS` reported a script that `EVALSHA` did not find](script-exists-reports-flushed-copy.md)
- [A script that only followers ran was evicted as the least recently used](script-in-use-on-follower-is-evicted.md)
- [`SCRIPT LOAD` through a router missed an added shard](script-load-misses-added-shard.md)
- [An ordered read in a script blocked its hash tag while it sorted](script-sorts-under-tag-lock.md)
- [An unknown digest in a transaction made a router forget its other scripts](unknown-digest-removes-other-scripts.md)
- [`WAIT` in a script crashed a follower](wait-in-script-crashes-follower.md)
