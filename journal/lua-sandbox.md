# Lua: an instrumented syntax tree on an unmodified gopher-lua

The rewrites of the syntax tree described here were later replaced by [a compiler](lua-compiler.md).

## Problem

Scripts need limits on time and memory, no state shared between runs, and Valkey's answers, at a few microseconds a
purchase. A prototype measured 65 µs for a new Lua state and 5 µs for a reused one, so states must be pooled, which is
what makes isolation hard. gopher-lua has no allocation hook and no read-only tables.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Interpreter | C Lua through cgo; fork gopher-lua; gopher-lua as it is | As it is. The build must work without a C compiler, and a fork is 15,000 lines to keep. The price is the list of corrections below. |
| Time limit | `context.WithTimeout` (prototype: +2.3 µs a script); a watchdog goroutine; a context whose `Done` counts | The VM calls `Done` before every instruction, so a context that counts and returns a nil channel is an instruction hook with no timer and no allocation. |
| Memory limit | Sum all allocations; sample the process's heap; measure reachable values | The sum rejects `s = s .. x` 10,000 times (500 MB allocated, 100 KB live). The process's heap blames a script for its neighbors. So the process's allocation counter only triggers a walk of the script's reachable values. |
| Isolation | Copy the globals for each run; compare them afterwards; read-only proxies | Proxies, with `rawset`, `setmetatable` and the `table` functions guarded. |

Two operations allocate without bound in one instruction: `a .. b`, and `t[n] = v`, which fills the array up to `n`
(1 GB at the library's default maximum). The syntax tree is rewritten so that both call a function that reserves first.

## Wrong guess: that gopher-lua is Lua 5.1

The plan was to expose its libraries behind an allowlist. Reading its source, a table of expected values, and then a
grammar of random programs run against Valkey found these wrong answers, all silent:

| Program | gopher-lua | Found by | Correction |
| --- | --- | --- | --- |
| `a, b = b, a` on locals | both equal | table test | assign through temporaries |
| `v = (f() or g()) and v` | `v` is overwritten before it is read | random programs | the same |
| an error caught by `pcall` | detaches the caller's locals from their closures | source | `pcall` runs on another thread |
| `'010' + 0`, the literal `010` | 8 | source | string metamethods; rewrite the literal |
| `0.1 + 0.2 .. ''` | `0.30000000000000004` | source | own concatenation |
| `local x = function() return x end` | sees itself | manual comparison | a surplus value in the declaration |
| `table.remove` during `pairs` | skips a key | manual comparison | own `next` |
| `('\200'):upper()`, `string.format` | UTF-8 and Go's verbs | source | own string library |

Its pattern matcher cannot be interrupted, so `('a'):rep(100):find(('a*'):rep(50) .. 'b')` would have held a slot
forever; the replacement counts steps. `PCall` with a message handler panics out of the interpreter when the stack is
full (`unpack({}, 1, 1e9)`), so the line of an error is taken in the `Panic` hook instead. After the first two
corrections, 20,000 random programs gave the same replies as Valkey. The list is unlikely to be complete.

## Speed

`go test ./internal/redis/command -bench PurchaseScript`: four commands, without replication. The machine was shared and
busy, so the allocation counts are more reliable than the times.

| Version | Allocations | Bytes | Time, three alternating runs |
| --- | --- | --- | --- |
| first | 28 | 1,560 | 10.4, 11.2, 11.0 µs |
| no conversion of a discarded reply; no proxy for a script without global assignments; cached main function | 18 | 750 | 9.4, 9.0, 8.9 µs |
| `KEYS` and `ARGV` tables reused | 14 | 470 | 8.8 µs (one run, at another time) |

The three changes of the second row were timed only together. By the allocation profile, the discarded `{ok = "OK"}`
table of `SET` was 240 of 529 MB allocated, and the main function 27 MB.

In a leader's profile under `slotkv bench --workload purchase`, before the last row, the interpreter took 11% of the
CPU, the four commands 14% and system calls 31%. A faster interpreter could gain a tenth at most, so work stopped here.

## A returned error commits

`return redis.error_reply(...)` after a write could roll back, which would give clients the simple rule that every
error means no effect. It commits instead, because scripts written for Redis rely on that (a rate limiter counts and
then refuses), and the one documented difference is about runtime errors.
