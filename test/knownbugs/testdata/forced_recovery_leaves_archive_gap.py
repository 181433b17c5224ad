"""`force-recovery` leaves a gap in the archive, although the survivor has the log that the archive lacks.

Cause: a recovery begins a new timeline with a new base. See journal/limits-of-backups-and-imports.md.

--control restarts the other replicas instead.
"""

from archive_gap_support import check_gap, start_archive_outage
from harness import IS_CONTROL, Cluster, run_reproduction


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    outage_time = start_archive_outage(cluster)
    survivor = cluster.require_leader()
    for node in cluster.nodes:
        if node is not survivor:
            node.stop_process()
            if IS_CONTROL:
                node.start_process()
    if not IS_CONTROL:
        cluster.force_recovery(survivor)
    cluster.write_key("key", "third")
    return check_gap(cluster, outage_time)


run_reproduction(reproduce, controller_count=1)
