"""Set-up for the scripts in which node-redis receives the notice of a paused leader's successor."""

import signal
from pathlib import Path

from harness import compute_slot, exchange_line, require_setup, start_client

# KEY starts on shard 0, and ANNOUNCER_KEY is on shard 1.
KEY, ANNOUNCER_KEY = "{b}:wallet", "a"


def run_after_notice(cluster, *scenario, is_slot_moved=True):
    """Pauses the leader of shard 0, and returns the result of scenario in node_redis_after_notice.cjs.

    If is_slot_moved is set, KEY first moves to shard 1 and changes from 100 to 1100.
    """
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    cluster.write_key(ANNOUNCER_KEY, 1)
    leader = cluster.require_leader(KEY)
    client = start_client("node", Path(__file__).with_name("node_redis_after_notice.cjs"), leader.port, *scenario)
    require_setup(client.stdout.readline() == "100\n", "node-redis did not read the balance")
    if is_slot_moved:
        cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
        cluster.write_key(KEY, 1100)
    leader.send_signal(signal.SIGSTOP)
    print("the client printed:", result := exchange_line(client))
    leader.stop_process()
    return result
