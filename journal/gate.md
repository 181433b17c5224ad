# The gate runs three groups on disjoint cores

## Problem

`.ci/run` took 31 to 42 minutes on 32 cores, because the stages that run in real time formed one serial chain that ended with 143 expected failures. Simulated tests also had another
schedule for each length of `TMPDIR`, so a local pass did not predict CI.

## What each stage costs

These are single runs on an overloaded machine, so only the CPU time is given.

| Group; cores of 32 | Stage | CPU seconds |
| --- | --- | --- |
| deterministic; 18 | `go test ./...`, with its builds | 3,600 |
| | 3,000 schedules | 4,800 |
| | the simulation's mutants of changed files | 1,500 |
| | models; extended unit tests; linters | 1,300; 550; 500 |
| races; 6 | race detector; real disks and threads | 2,900; 490 |
| processes; 8 | real clusters, without the imports; scripts of fixed bugs | 3,200; 260 |

## Decisions

- The gate calls `go test ./...` itself, and repeats with the tag `extended` only the packages that the tag changes. Before, no stage ran the default build of the whole tree.
- Mutants run if their files have changed since the commit in `.ci/mutants-checked`. The previous release as the base would select nearly all of them after a redesign.
- A simulated process sees its temporary directory, the source tree and its executable under fixed names, and is built with `-trimpath`. Two checkouts with different paths and `TMPDIR`
  then printed the same 860 lines of logs and virtual times.

## What remains

The race group still repeats on the real clock the tests that were written for virtual time, and the tests of `shardclient` and `server/scheduler` still run in real time.
With an empty build cache and two packages at a time, the race group was the last to finish, after over 20 minutes, with its cores half idle. It now runs three at a time.
