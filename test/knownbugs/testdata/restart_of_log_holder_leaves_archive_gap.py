"""A restart of the replica that a replacement keeps for the archive ends that wait, and leaves a gap.

Cause: a replacement does not wait for a replica that is down.
See journal/bugs/backup/approved-stop-discards-unarchived-log.md.

--control keeps the replica running.
"""

import signal

from archive_gap_support import check_gap, start_archive_outage
from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until


def reproduce(cluster: Cluster) -> list[str]:
    *replaced_nodes, holder = cluster.shards[0]
    for index in range(3):
        cluster.add_node(f"machine-{3 + index}")
    cluster.start_cluster()
    cluster.require_tool("settings", "--balance-replicas=false")
    outage_time = start_archive_outage(cluster)
    for node in replaced_nodes:
        cluster.require_tool("replica", "replace", node.address)

    def get_shard() -> dict:
        return (cluster.get_status()["shards"] or [{}])[0]

    def start_replacement() -> bool:
        cluster.run_tool("replica", "replace", holder.address, timeout_seconds=3)
        return bool(get_shard().get("deferral"))

    require_setup(wait_until(start_replacement, 60), "the replacement does not wait for the archive")
    if not IS_CONTROL:
        holder.stop_process(signal.SIGTERM)
        wait_until(lambda: len(get_shard().get("replicas", ())) == 3, 30)
        holder.start_process()
    return check_gap(cluster, outage_time)


run_reproduction(reproduce, controller_count=1)
