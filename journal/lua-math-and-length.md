# Lua: rounding of math functions, and the length of tables with gaps

## Math

`math.floor(100 * 64 ^ 1.5)` was 51199. Go's `math.Pow` multiplies partial results in float64, `math.Log10` is
`Log2 * constant`, and `math.Sin(math.Pi)` has wrong last digits. Scripts truncate such results to prices and levels.

| Option | Assessment |
| --- | --- |
| snap results near an integer | wrong where C is not exact either: `1000 ^ (1/3)` is below 10 in Valkey |
| call the C library through cgo | equal to a Valkey on the same machine, but a build without cgo would keep the fault, and nodes could disagree |
| `math/big` series | not built: allocations in every operation |
| series in double-double arithmetic, rounded once | exact wherever the result is representable, and the same in every build. Chosen. |

Results that differ from Valkey 9.1 on glibc 2.36, of 20,000 arguments each (`TestLuaMathMatchesValkey -commands 400000`):

| Functions | Differences | Largest |
| --- | --- | --- |
| `^`, `pow`, `exp`, `log`, and the trigonometric functions | 2 to 20 | 1 ULP |
| `log10` | 932 | 2 ULP allowed |
| `sinh`, `cosh`, `tanh` | 1,475 to 2,082 | 2 ULP allowed |
| all algebraic functions, and `random` after `randomseed` | 0 | |

The first version left angles above 2^45 to package `math`; `cos(4.2e14)` was then 3 ULP off, so those are reduced with
`math/big`. The stock library also differed in `deg`, `rad`, `mod` (floored, not `fmod`) and `modf` of infinity.

Valkey has no single answer to match. One binary on one machine, with glibc's use of FMA and AVX turned off by `GLIBC_TUNABLES`, changed 60 to 69 of 100,000
results each of `exp`, `^`, `sin`, `sinh` and `cosh`, and 2 of `log10`. Imitating one build of glibc would also change results that scripts on 0.3.0 have stored, [as other digits did](bugs/upgrades/upgrade-changes-numeric-members.md).

## Length

After `t[1001] = 'a'`, `#t` was 1001 and `table.insert` used 1002. gopher-lua stores every index below 2^20 in its array and
returns the last used one. That is a legal border, but Lua 5.1 keeps sparse keys in the hash part and answers 0.

| Option | Assessment |
| --- | --- |
| the first border, or a binary search | `#{nil, nil, 3}` and `#{pcall(f)}` must stay 3, and hold the same values as a sparse table |
| recompute Lua's array size at each `#` | linear, so `t[#t + 1] = v` becomes quadratic |
| record Lua's array size and free nodes from the first store beyond a gap | dense tables pay one comparison. Chosen. |

A first version counted free nodes only, and differed from Valkey in 65 of 5,000 programs with deletions. It now
[follows Lua's hash function and collision chains](bugs/scripts/lua-length-with-gaps.md).
`#` and `^` are now calls, as `%` is.
