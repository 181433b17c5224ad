# Formation in order, credential files and the dashboard

## Readiness before the formation

A StatefulSet starts each pod after the previous is ready. The first controller needs all three to bootstrap, and the first node needs every shard's nodes, so neither was ever ready.

| Option | Verdict |
| --- | --- |
| A process with an empty directory is ready | A rolling restart would pass a node that has lost its disk, and stop the next replica. |
| A flag for the first start | It stays in the manifest. |
| Ready if the controllers say that nothing has formed | Chosen: one answers and none that answers has a Raft term, or their leader reports no formed cluster. |

A node that reaches no controller is not ready. After a total outage, no replica is ready alone, so an ordered restart still blocks; the manual names `podManagementPolicy: Parallel`. No container engine was run.

## Credential files

Kubernetes swaps a symbolic link to a secret's directory, which inotify on the files does not report. Each process therefore hashes its few files every second, and reloads when they have changed and
were equal in two polls, because a certificate and its key are replaced one after the other.

## Metrics

redis_exporter 1.45 yielded 71 metric names from a shard's nodes and 150 from Valkey 9.1. `redis_errors_total` and `redis_total_error_replies` are new. Most of the others describe
jemalloc, forks, RDB and AOF files, the backlog or the cluster bus, and a constant would mislead. Peak memory, cached scripts, tracking tables and classic channels could be reported, and are not.

Each query of the dashboard must return a number and its legend's labels from a real Prometheus. Grafana itself has not loaded the file.
