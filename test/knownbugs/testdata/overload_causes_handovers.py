"""Under overload alone, leaders hand over for `slow_cpu` to followers that share the same core.

Promise: docs/design/replication.md: "Overload is no reason to hand over, because the successor would get the same
load"; docs/design/degraded-machines.md, "Overload is no fault".

Trigger: the 36 nodes of 12 shards share one core, and 8,000 connections overload them through four routers for 25 s.

Cause: the exemptions for a process's own load need a quarter of a core (busyUsage in
internal/raft/degradation/fault.go, and cpuHistory.recordTick in internal/raft/core/transfer.go). No leader gets that
once more than four are busy on a core. Its followers use less than their fair share, so the kernel runs them on time,
and they look healthy until they lead.

--control has 100 connections at 1,000 operations a second.
"""

import os
import re

from harness import IS_CONTROL, run_reproduction
from stress_support import collect_report, mount_memory_disk, pin_nodes, print_report, start_load, start_routers

HANDOVER_PATTERN = re.compile(r'msg="transferring leadership".* cause=(slow_\w+)')
MAX_HANDOVER_COUNT = 2


def reproduce(cluster):
    mount_memory_disk("3g")
    os.environ["GOMAXPROCS"] = "4"
    pin_nodes(cluster.nodes)
    cluster.start_cluster()
    routers = start_routers(cluster, [[]] * 4)
    options = {"connections": 100, "rate": 500} if IS_CONTROL else {"connections": 8000}
    report = collect_report(start_load(routers, pipeline=2, keys=2, duration="25s", **options))
    print_report("load", report)
    causes = [cause for node in cluster.nodes for cause in HANDOVER_PATTERN.findall(node.read_log())]
    print(summary := f"12 shards began {len(causes)} handovers for {sorted(set(causes))}")
    return (report["violations"] or []) + ([summary] if len(causes) > MAX_HANDOVER_COUNT else [])


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=12)
