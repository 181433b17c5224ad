# The baseline

The baseline is commit 9e73e8c, the first version in which the whole system ran. It already has the write-back
cache and snapshots as tables, so it is not a naive starting point.

These figures were taken at the end, alternately with the final code, by
`slotkv bench compare --duration 5s --baseline OLD_BINARY` with the load generator of 65da509.
[final-comparison.md](final-comparison.md) has the machine and every run. Cells are the median and range of three runs,
or a single run where there is no range. A dash was not measured.

| Figure | Baseline | Redis 8.8.0 | Valkey 9.1.0 | Kvrocks 2.14.0 |
| --- | --- | --- | --- | --- |
| T1 longest write, ms | 62 (36-72) | 12 (9.8-34) | 114 | 91 |
| T1 stall of the median cutover, ms | 13 (11-13) | 5.8 (5.7-6.1) | 86 | 43 |
| T1 hold p99, ms | 14 (13-22) | 3.0 (3.0-4.0) | - | - |
| T2 MB/s | 236 (208-244) | 167 (158-185) | 111 | 55 |
| T3 p99.9 before, ms | 13 (11-14) | 1.6 (1.6-1.6) | 1.0 | 1.4 |
| T3 p99.9 during, ms | 17 (16-23) | 24 (20-32) | 1,139 | 48 |
| T4 SET, k/s | 103 (94-108) | 28 (23-29) | 43 (42-47) | - |
| T4 SET at pipeline 16, k/s | 305 (267-309) | 151 (143-154) | - | - |
| T4 purchase, k/s | 85 (85-97) | 21 (20-21) | 30 (28-31) | - |
| T5 GET, k/s | 245 (241-272) | 253 (248-303) | - | - |
| T5 GET at pipeline 16, k/s | 1,787 (1,637-2,036) | 1,220 (968-1,365) | - | - |

In T4 the peers run with `appendfsync always` and `WAITAOF 1 1`. Elsewhere they neither sync nor wait for a replica.
