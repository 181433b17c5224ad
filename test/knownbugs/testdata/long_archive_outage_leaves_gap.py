"""An outage of the archive leaves a gap once the log that it lacks exceeds half of the replicas' spare disk space.

Cause: the alternative is to refuse writes. See journal/limits-of-backups-and-imports.md.

--control writes 4 MiB during the outage.
"""

import os

from archive_gap_support import check_gap, start_archive_outage
from harness import IS_CONTROL, MIB, Cluster, run_reproduction


def reproduce(cluster: Cluster) -> list[str]:
    for node in cluster.nodes:
        node.mount_disk("size=400m")
    cluster.start_cluster()
    outage_time = start_archive_outage(cluster)
    for _ in range(4 if IS_CONTROL else 400):
        cluster.write_key("large", os.urandom(MIB))
    return check_gap(cluster, outage_time)


run_reproduction(reproduce, controller_count=1)
