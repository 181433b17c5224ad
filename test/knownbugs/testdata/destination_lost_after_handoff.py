"""A destination that loses its majority during a cutover never serves the moving slots after force-recovery.

Trigger: a follower of shard 1 is down. The other two replicas are lost between the source's Handoff and their
Activate, which the script finds by pausing them at random times. The follower is forced.

Cause: the source repeats Activate, which checkActivated (protocol/apply.go) rejects with errNoImport. The survivor's
commitLostChanges adopts no slot of an active migration, and nothing ends a handed-off export.

--control lets the migration finish before the two replicas are lost.
"""

import json
import signal
import threading
import time

from harness import IS_CONTROL, Connection, compute_slot, run_reproduction, wait_until

KEY = "b"  # On shard 0.


def pause_after_handoff(cluster, nodes):
    """Migrates the slot of KEY while it pauses nodes in short steps. Returns whether they stopped before Activate."""
    migrate_arguments = ("migrate", "--slots", compute_slot(KEY), "--to")
    source = Connection(cluster.require_leader(KEY).port)
    threading.Thread(target=cluster.run_tool, args=(*migrate_arguments, 1, "--detach"), daemon=True).start()
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline and source.run_command("GET", KEY) == b"value":
        for signal_number, seconds in ((signal.SIGCONT, 0.0003), (signal.SIGSTOP, 0.003)):
            for node in nodes:
                node.send_signal(signal_number)
            time.sleep(seconds)
    time.sleep(1.5)
    if "failover-granted" in [
        migration["state"] for migration in json.loads(cluster.require_tool("migrations", "--json"))
    ]:
        return True
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.run_tool(*migrate_arguments, 0)[0] == 0, 10)
    return False


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, "value")
    cluster.write_key("a", "value")
    cluster.require_tool("verify")
    survivor, *lost_nodes = cluster.shards[1]
    survivor.stop_process()
    cluster.require_leader("a")
    if not wait_until(lambda: pause_after_handoff(cluster, lost_nodes), 60):
        print("no pause fell between Handoff and Activate")
        return []
    if IS_CONTROL:
        for node in lost_nodes:
            node.send_signal(signal.SIGCONT)
        time.sleep(5)
    for node in lost_nodes:
        node.stop_process()
        node.erase_directory()
    survivor.start_process()
    cluster.force_recovery(survivor)
    for node in lost_nodes:
        node.start_process()
    return [] if cluster.find_leader(KEY) else ["no node serves the slot after 30 s with all processes running"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
