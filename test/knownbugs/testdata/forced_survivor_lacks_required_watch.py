"""With `--accept-stale-map`, a survivor that has missed `settings --require-watch` commits unwatched transactions.

Cause: no running process has the pattern. See journal/bugs/transactions/gaps-of-a-required-watch.md.

--control stops the survivor after it has received the pattern.
"""

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction
from watch_support import check_required_watch


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.write_key("wallet", 100)
    cluster.require_tool("verify")
    survivor = cluster.nodes[0]
    if not IS_CONTROL:
        survivor.stop_process()
    cluster.require_tool("settings", "--require-watch", "wallet")
    require_setup(not check_required_watch(cluster, "wallet"), "the watch is not required")
    if IS_CONTROL:
        cluster.require_tool("verify")
    for process in cluster.nodes + cluster.controllers:
        process.stop_process()
    survivor.start_process()
    cluster.force_recovery(survivor, "--accept-stale-map")
    return check_required_watch(cluster, "wallet")


run_reproduction(reproduce, controller_count=1)
