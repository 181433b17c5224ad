"""The rebuild of a replica that has lost only its store uses no spool, so it repeats under writes that the link
sustains.

Promise: docs/design/replication.md, "So one snapshot suffices at any write rate below what the link and the recipient's
apply sustain."

Trigger: a follower loses its MANIFEST, and receives 120 MiB over a link of 20 MiB/s beside 14 MiB/s of writes.
--disk-reserve leaves the leader so little space that it retains about 50 MiB of log.

Cause: spoolSender.sendEntries in internal/raft/replica/spool_sender.go ends at once for a log-only recipient, which has
acknowledged the snapshot's index, and spoolSender.yieldLink then never pauses the tables. Raft's one connection gets
only its share of the link, so the recipient falls behind the retained log and needs another snapshot.

--control empties the whole directory, which gives a rebuild with a spool.
"""

import shutil

from core_support import load_random_values, start_limited_link, start_steady_writes
from harness import IS_CONTROL, MIB, require_setup, run_reproduction, wait_until

PROXY_PORT, VALUE_BYTES = 25000, MIB // 4


def reproduce(cluster):
    *voters, rebuilt = cluster.nodes
    for node in voters:
        node.mount_disk("size=700m")
        node.command += ["--disk-reserve", "440MiB"]
    rebuilt.command += ["--peer-advertise", f"127.0.0.1:{PROXY_PORT}"]
    start_limited_link(PROXY_PORT, rebuilt.port + 1000, 20 * MIB)
    cluster.start_cluster()
    if cluster.require_leader() is rebuilt:
        cluster.require_tool("shard", "transfer-leadership", 0)
    load_random_values(cluster, "bulk", 120 * MIB, VALUE_BYTES)
    require_setup(wait_until(lambda: cluster.run_tool("verify")[0] == 0, 60), "the follower did not catch up")
    rebuilt.stop_process()
    if IS_CONTROL:
        shutil.rmtree(rebuilt.directory)
    for manifest in (rebuilt.directory / "store").glob("MANIFEST-*"):
        manifest.unlink()
    rebuilt.log_path.write_text("")
    election_count = sum(node.read_log().count("became the leader") for node in voters)
    rebuilt.start_process()
    start_steady_writes(cluster, "key", VALUE_BYTES, 14 * MIB)

    def count_snapshots():
        return rebuilt.read_log().count("installed a snapshot")

    require_setup(wait_until(count_snapshots, 60), "no snapshot was installed")
    require_setup(
        wait_until(lambda: count_snapshots() > 1 or cluster.run_tool("verify")[0] == 0, 60, 1),
        "the rebuild did not end",
    )
    require_setup(
        sum(node.read_log().count("became the leader") for node in voters) == election_count, "the leader has changed"
    )
    print(summary := f"the replica has installed {count_snapshots()} snapshots")
    return [summary] if count_snapshots() > 1 else []


if __name__ == "__main__":
    run_reproduction(reproduce)
