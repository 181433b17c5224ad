"""A router refuses a script of about a second if the leader pauses, although a new one is elected in time.

Cause: see journal/bugs/requests/script-is-refused-at-a-failover.md. --control sends a script without a loop.
"""

import signal

from harness import IS_CONTROL, Cluster, ErrorReply, encode_command, require_setup, run_reproduction, wait_until
from outages_support import BUSY_SCRIPT, allow_long_scripts, count_script_iterations
from reports_support import open_connection

SCRIPT_SECONDS = (1.1, 0.9, 1.3, 1.1)


def reproduce(cluster: Cluster) -> list[str]:
    allow_long_scripts(cluster)
    cluster.start_cluster()
    cluster.start_router()
    long_client, short_client = open_connection(), open_connection()
    for seconds in SCRIPT_SECONDS:
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
        iteration_count = 0 if IS_CONTROL else count_script_iterations(long_client, "long", seconds)
        leader = cluster.require_leader()
        leader.send_signal(signal.SIGSTOP)
        short_client.socket.sendall(encode_command("INCR", "short"))
        reply = long_client.run_command("EVAL", BUSY_SCRIPT, 1, "long", iteration_count)
        short_reply = short_client.read_reply()
        leader.send_signal(signal.SIGCONT)
        print(f"script of {seconds} s: {reply}; INCR: {short_reply}")
        # The success of INCR shows that the failover itself was short enough.
        if isinstance(reply, ErrorReply) and isinstance(short_reply, int):
            return [f"a script of {seconds} s got {reply}"]
    return []


run_reproduction(reproduce, controller_count=1)
