"""A router's copy of a script that another router has flushed runs on a shard that was added since.

Cause: only the shards that ran SCRIPT FLUSH know its time. See journal/bugs/scripts/flush-misses-other-routers.md.

--control flushes after the shard was added.
"""

import time

from harness import IS_CONTROL, ROUTER_PORT, Cluster, compute_slot, require_setup, run_reproduction
from leads_support import start_router
from reports_support import start_spares


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router, flusher = (start_router(cluster, "--request-timeout", "30s", port=ROUTER_PORT - index) for index in (0, 1))
    digest = router.run_command("SCRIPT", "LOAD", "return 1")
    start_spares(cluster, ["machine-0", "machine-1", "machine-2"])

    def flush_scripts() -> None:
        time.sleep(2)
        require_setup(flusher.run_command("SCRIPT", "FLUSH") == "OK", "SCRIPT FLUSH failed")

    if not IS_CONTROL:
        flush_scripts()
    cluster.require_tool("shard", "add")
    cluster.require_tool("migrate", "--slots", compute_slot("key"), "--to", 1, "--observe", "0s")
    if IS_CONTROL:
        flush_scripts()
    reply = router.run_command("EVALSHA", digest, 1, "key")
    require_setup(reply == 1 or "NOSCRIPT" in str(reply), f"EVALSHA returned {reply}")
    return ["EVALSHA ran a flushed script"] if reply == 1 else []


run_reproduction(reproduce, controller_count=1)
