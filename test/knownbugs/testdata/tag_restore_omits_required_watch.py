"""A restore of tags into another cluster leaves their keys without the required watches of the backup.

Cause: only a restore of slots adds the patterns. See journal/bugs/backup/restore-omits-required-watches.md.

--control restores all slots.
"""

import shutil

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, remove_durability_markers, run_reproduction
from watch_support import check_required_watch

KEY = "{player}wallet"


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    cluster.require_tool("settings", "--require-watch", "*wallet")
    cluster.require_tool("backup", "--dir", WORK_DIRECTORY / "backup")
    for process in cluster.nodes + cluster.controllers:
        process.stop_process()
        shutil.rmtree(process.directory)
        remove_durability_markers(process.directory)
    cluster.start_cluster()
    cluster.require_tool("restore", "--dir", WORK_DIRECTORY / "backup", *(() if IS_CONTROL else ("--tag", "player")))
    return check_required_watch(cluster, KEY)


run_reproduction(reproduce, controller_count=1)
