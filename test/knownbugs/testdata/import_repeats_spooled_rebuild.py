"""A rebuild with a spool is discarded and repeated if the shard has imported slots meanwhile.

Promise: docs/design/replication.md, "So one snapshot suffices at any write rate below what the link and the recipient's
apply sustain. [...] It may use half of the recipient's free space. Beyond that, or after a change of leader, the
rebuild starts again." docs/design/migration.md, "The peers keep the table for up to 10 minutes while it fetches".

Trigger: an emptied replica receives 100 MiB over a link of 12 MiB/s beside 8 MiB/s of writes, which its leader spools.
A migration of 8 MiB into the shard runs while that replica is paused for 3 s, so its chain omits the replica.

Cause: the spool lets the leader truncate its log (Replica.findSpooledIndex in internal/raft/replica/spool_sender.go),
and the staged tables are then deleted, because Area.mayPeerFetchTables in internal/migration/staging/sweep.go ignores a
peer with applied index 0. The replica installs the snapshot, replays the spooled ImportChunk entry, gets ErrTableLost,
and sets its new store aside.

--control pauses the replica without a migration.
"""

import shutil
import signal
import time

from core_support import load_random_values, start_limited_link, start_steady_writes
from harness import IS_CONTROL, MIB, compute_slot, require_setup, run_reproduction, wait_until

PROXY_PORT, VALUE_BYTES, PAUSE_SECONDS = 25000, MIB // 4, 3
# The slot of OWN_TAG belongs to shard 0, and that of MOVING_TAG to shard 1.
OWN_TAG, MOVING_TAG = "b", "a"


def reproduce(cluster):
    *voters, rebuilt = cluster.shards[0]
    for node in voters:
        node.mount_disk("size=520m")
    rebuilt.command += ["--peer-advertise", f"127.0.0.1:{PROXY_PORT}"]
    start_limited_link(PROXY_PORT, rebuilt.port + 1000, 12 * MIB)
    cluster.start_cluster()
    rebuilt.stop_process()
    shutil.rmtree(rebuilt.directory)
    load_random_values(cluster, OWN_TAG, 100 * MIB, VALUE_BYTES)
    load_random_values(cluster, MOVING_TAG, 8 * MIB, VALUE_BYTES)
    start_steady_writes(cluster, OWN_TAG, VALUE_BYTES, 8 * MIB)
    rebuilt.start_process()

    def count_lines(nodes, text):
        return sum(node.read_log().count(text) for node in nodes)

    require_setup(wait_until(lambda: count_lines(voters, "spooling entries"), 30), "the leader did not spool")
    election_count = count_lines(voters, "became the leader")
    rebuilt.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS / 2)
    if not IS_CONTROL:
        seed = ",".join(node.address for node in voters)
        cluster.require_tool("migrate", "--slots", compute_slot(MOVING_TAG), "--to", 0, "--detach", seed=seed)
    time.sleep(PAUSE_SECONDS / 2)
    rebuilt.send_signal(signal.SIGCONT)

    def has_repeated():
        return count_lines([rebuilt], "setting the store aside") or count_lines([rebuilt], "installed a snapshot") > 1

    require_setup(wait_until(lambda: count_lines([rebuilt], "installed a snapshot"), 80), "no snapshot was installed")
    require_setup(wait_until(lambda: has_repeated() or cluster.is_healthy(), 60, 1), "the rebuild did not end")
    require_setup(count_lines(voters, "became the leader") == election_count, "the leader has changed")
    if not has_repeated():
        return []
    print(*(line for line in rebuilt.read_log().splitlines() if "level=ERROR" in line), sep="\n")
    return [
        "the replica has discarded its installed snapshot and needs another, although its leader stayed and "
        "its spool fit"
    ]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
