# Lua: an own compiler for gopher-lua's virtual machine

## Problem

A table literal of 30,000 elements had 25,550. The first guess was one bad operand in gopher-lua 1.1.2's
`compile.go`, to be avoided by one more rewrite of the syntax tree. Reading the whole compiler, and comparing it with
Valkey 9.1, showed that the faults are not confined to large programs:

| Program | Result with the library's compiler |
| --- | --- |
| a literal of more than 25,550 elements | the batch number is written as 0, and the rest is lost |
| `{1, 2, x = f()}` | the call's result also becomes element 3 |
| 50, 100, ... elements, then `f()` or a named field | earlier elements are overwritten |
| `for k in next, t` | the control variable is not cleared, so elements are skipped or an error is raised |
| a `for` body of more than 131,071 instructions | the jump wraps, and the virtual machine indexes outside the code |
| `1e999`, `0xffffffffffffffffff` | NaN |
| `2^60 % 1000000007` | another remainder than Lua 5.1's `a - floor(a/b)*b` |

## Options

| Option | Assessment |
| --- | --- |
| more rewrites of the tree | Four already worked around the compiler. Each covers one known case, and jumps cannot be fixed there. |
| refuse large programs | leaves the short constructors and loops wrong |
| fork the library | about 10,000 lines to own, for faults in one file |
| keep its parser and virtual machine, and generate the bytecode | about 900 lines, which replace the 225 of the rewrites. Chosen. |

The compiler checks every operand against its field, and finds constants and names in maps. It emits the calls that
reserve memory directly. Its cost in coupling is one unexported field, `FunctionProto.stringConstants`, which is
checked at initialization. Two properties of the virtual machine shaped it: a call or `...` clears every register
above its results, so those are only compiled into the first free register; and a tail call drops the last register.

## Measurements

Throwaway generators sent the same programs to Valkey and to both compilers. The distinct faults are now cases in
`internal/redis/script/size_limits_test.go`.

| Programs | Library | Own |
| --- | --- | --- |
| 261 at size limits: another value than Valkey's | 32 | 3 |
| the same: an error where Valkey answers | 45 | 16 |
| 1,500 random programs of assignments, loops, closures and constructors: any difference | 320 | 0, also with a second seed |

The three are `select(2^32 + 1, ...)`, where Valkey truncates to 32 bits, `__len` on a table, and `#` of a table with
holes. The last two belong to the virtual machine; a call for every `#` would fix them, and was not tried.

Times are from alternating runs on a busy 32-core machine.

| | Library | Own |
| --- | --- | --- |
| compile 30,000 distinct constants, s | 2.66, 3.05, 3.63 | 0.04, 0.07, 0.09 |
| `BenchmarkPurchaseScript`, first series, µs | 9.5, 9.9, 9.8 | 10.9, 11.2, 10.2 |
| the same, second series, µs | 12.5, 13.0, 12.5 | 13.1, 12.4, 12.8 |
| 3 million `%`, which is now a call, s | 0.97, 0.95, 1.02 | 1.11, 1.09, 1.21 |

The slowest compilation, parsing included, was 0.7 to 1.7 s for about 800 KB of assignments. It still runs under the
lock of the slot.
