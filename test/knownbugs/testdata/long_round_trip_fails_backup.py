"""`backup` fails in a cluster whose two shards are a round trip of 1.2 s apart.

Cause: see journal/bugs/backup/long-round-trip-fails-every-backup.md. --control has a round trip of 0.4 s.
"""

from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, require_setup, run_reproduction
from link_delay_support import LinkDelay

ROUND_TRIP_SECONDS = 0.4 if IS_CONTROL else 1.2


def reproduce(cluster: Cluster) -> list[str]:
    delay = LinkDelay(*cluster.shards)
    cluster.start_cluster()
    cluster.write_key("key", "value")
    delay.round_trip_seconds = ROUND_TRIP_SECONDS
    exit_code, output = cluster.run_tool("backup", "--dir", WORK_DIRECTORY / "backup", "--stall-timeout", "20s")
    require_setup(exit_code == 0 or "no cut of all shards" in output, f"backup failed for another reason: {output}")
    return [f"backup exited with {exit_code}: {output.splitlines()[-1]}"] if exit_code else []


run_reproduction(reproduce, shard_count=2, controller_count=1)
