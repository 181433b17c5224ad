# What the fixes of 0.4.0 cost

6f8b9cf and 0018baa ran alternately, three times each, on an otherwise idle machine of 32 cores (AMD EPYC), with two shards on loopback:

```sh
slotkv bench --seed $S --duration 6s --cutovers 3
slotkv import-limit --seed $S --shard 0 --keys-per-second 50000   # and the same for shard 1
slotkv bench --seed $S --workload hot-slot --rate 80000 --pipeline 16 --cutovers 1 --duration 3s
```

| Figure | 6f8b9cf | 0018baa |
| --- | --- | --- |
| Players: operations in the steady 6 s | 351,091; 375,075; 350,001 | 381,831; 375,036; 375,231 |
| Players: longest write of three cutovers | 7.8; 7.8; 10.2 ms | 9.7; 7.9; 7.4 ms |
| Hot slot: longest write during the migration | 10.1 s in each run; 864,000 to 918,000 operations failed | 8.6; 12.4; 9.3 ms |
| Hot slot: duration of the migration | 39.1; 37.9; 37.9 s | 38.2; 38.1; 37.8 s |

The request path shows no cost. The throttle now refuses the writes that the destination cannot take, and the load generator drops those instead of
retrying them, so the hot slot's figure describes answered writes, not a higher capacity. The moved data was too small to compare the migration rate.

## With 500 MB in the moving slots

6f8b9cf and 9a1e17e ran in the same way, with `slotkv bench --seed $S --duration 6s --bulk 500MB --cutovers 3 --skip-read-back`.

| Figure | 6f8b9cf | 9a1e17e |
| --- | --- | --- |
| Operations a second in the steady phase | 53,367; 59,999; 56,608 | 59,721; 58,049; 56,898 |
| Migration rate, median of three moves | 210; 214; 237 MB/s | 212; 226; 265 MB/s |
| Longest write during three moves | 60; 72; 71 ms | 75; 68; 89 ms |

The ranges overlap. The longest write was worse in two of the three pairs.

## At the end of the fixes

6f8b9cf and 6f963fb7 ran in the same way, first with 500 MB in the moving slots, and then with the hot slot, whose destination alone had the import limit.

| Figure | 6f8b9cf | 6f963fb7 |
| --- | --- | --- |
| Operations a second in the steady phase | 56,287; 46,287; 63,241 | 54,194; 60,774; 63,693 |
| Migration rate, median of three moves | 222; 199; 301 MB/s | 210; 208; 211 MB/s |
| Longest write during three moves | 69; 72; 64 ms | 86; 80; 86 ms |
| Hot slot: longest write | 10.1 s in each run; 802,000 to 809,000 operations failed | 17.0; 18.8; 16.6 ms; 1.62 million refused unexecuted, each within 10 ms |

The longest write of a move was 8 to 22 ms worse in all three pairs, each time in the third move. The cause was not examined. The other ranges overlap.

88248183 has the last fix. Here the migration rate is the mean of the three moves.

| Figure | 6f8b9cf | 88248183 |
| --- | --- | --- |
| Operations a second in the steady phase | 56,353; 58,688; 58,386 | 57,900; 50,119; 54,901 |
| Migration rate | 214; 265; 233 MB/s | 235; 215; 239 MB/s |
| Longest write during three moves | 59; 80; 81 ms | 70; 92; 101 ms |
| Hot slot: longest write | 10.1 s in each run; 841,000 to 850,000 operations failed | 14.6; 17.3; 30.7 ms; 1.66 million refused unexecuted, each within 15 ms |

The longest write was again worse in all three pairs, by 11 to 20 ms. The throughput was lower in two; the host was busy during the slowest run.

# What the fixes of 0.6.0 cost

e90286d8 and 0fb00f59 ran alternately, three times each, on an otherwise idle virtual machine of 32 cores (AMD EPYC), with two shards on loopback:

```sh
slotkv bench --seed $NODE --duration 6s --skip-read-back      # and the same with --seed $ROUTER
slotkv bench --seed $NODE --duration 1s --bulk 500MB --cutovers 3 --skip-read-back
```

| Figure | e90286d8 | 0fb00f59 |
| --- | --- | --- |
| Direct operations in the steady 6 s | 346,463; 362,585; 353,063 | 191,189; 385,382; 383,075 |
| Routed operations in the steady 6 s | 166,920; 211,424; 204,163 | 116,847; 236,542; 213,230 |
| Migration rate, mean of three moves | 134; 195; 253 MB/s | 233; 240; 223 MB/s |
| Longest write during three moves | 135; 96; 74 ms | 94; 93; 98 ms |
| Time for which the processors waited for the host | 51; 23; 3 s | 98; 1; 3 s |

The host disturbed the first pair, and the others show no cost. This load publishes nothing. The cost of the [message log](routed-channels.md), about two thirds of the rate of scripts that publish, was not measured again.

The same runs with 03cc08f7, which adds the limits for overload and large replies, had an undisturbed host:

| Figure | e90286d8 | 03cc08f7 |
| --- | --- | --- |
| Direct operations in the steady 6 s | 373,783; 337,709; 379,640 | 374,508; 341,467; 380,706 |
| Routed operations in the steady 6 s | 212,236; 197,842; 227,906 | 208,575; 216,541; 221,734 |
| Migration rate, mean of three moves | 227; 225; 229 MB/s | 267; 249; 268 MB/s |
| Longest write during three moves | 72; 64; 67 ms | 65; 74; 76 ms |
| p99 during the moves | 13.9; 12.0; 12.2 ms | 20.5; 15.2; 16.6 ms |

The moves were faster, and their p99 was higher in all three pairs. The cause was not traced.

With aea40669, which adds the later limits for overload, the host disturbed most runs, so they cannot show a small cost:

| Figure | e90286d8 | aea40669 |
| --- | --- | --- |
| Direct operations in the steady 6 s | 197,735; 126,326; 363,569 | 371,378; 266,961; 262,056 |
| Routed operations in the steady 6 s | 170,816; 88,327; 215,643 | 139,966; 203,349; 221,456 |
| Migration rate, mean of three moves | 192; 119; 185 MB/s | 120; 252; 249 MB/s |
| Longest write during three moves | 79; 151; 98 ms | 108; 75; 71 ms |
| Time for which the processors waited for the host | 27; 228; 23 s | 130; 7; 10 s |

With 4bb2b7e2, the host took 100 to 250 s of processor time from each run, which halved the rates:

| Figure | e90286d8 | 4bb2b7e2 |
| --- | --- | --- |
| Direct operations a second | 26,976; 21,620; 28,868 | 29,564; 16,932; 28,695 |
| Routed operations a second | 18,401; 14,208; 20,938 | 23,001; 8,243; 21,528 |
| Migration rate, mean of three moves | 187; 146; 198 MB/s | 199; 197; 211 MB/s |
| Longest write during three moves | 129; 89; 103 ms | 78; 76; 67 ms |
| Time for which the processors waited for the host | 127; 248; 108 s | 99; 229; 101 s |

The first and third pairs show no cost. The second, which the host disturbed most, was worse for requests.

2e1a6ec1, the final code, then had an undisturbed host:

| Figure | e90286d8 | 2e1a6ec1 |
| --- | --- | --- |
| Direct operations a second | 57,210; 61,689; 59,006 | 57,342; 62,322; 57,388 |
| Routed operations a second | 34,758; 37,411; 35,382 | 34,760; 35,919; 35,573 |
| Migration rate, mean of three moves | 212; 264; 275 MB/s | 254; 262; 268 MB/s |
| Longest write during three moves | 107; 64; 78 ms | 62; 96; 77 ms |

All ranges overlap.
