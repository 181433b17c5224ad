"""A router does not exit after SIGTERM while a client blocks without a timeout on a shard without a majority.

Promise: docs/router.md, "SIGTERM makes any router close each connection between requests, and waits only 3 s for that."
Trigger: BLPOP with the timeout 0, then the loss of the shard, then SIGTERM. With --disconnect, the client has closed
its connection before the signal. --control blocks with a timeout of 1,000 s.
Cause: Client.Submit in internal/shardclient/client.go computes fenceMargin from the zero deadline, which gives about
-73 years. So checkDeadline in internal/shardclient/shard_client.go never ends the fence of the cancelled wait, and
Router.Close waits for its task.
"""

import signal
import sys
import time

from harness import IS_CONTROL, encode_command, require_setup, run_reproduction, wait_until
from leads_support import get_info_field, open_connection, start_router

EXIT_TIMEOUT_SECONDS = 25


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    connection = open_connection()
    connection.socket.sendall(encode_command("BLPOP", "queue", 1000 if IS_CONTROL else 0))
    require_setup(wait_until(lambda: get_info_field(router, "blocked_clients") == 1, 10), "the client did not block")
    time.sleep(1)
    leader = cluster.require_leader("queue")
    for node in [next(node for node in cluster.nodes if node is not leader), leader]:
        node.stop_process()
    if "--disconnect" in sys.argv:
        connection.close()
        time.sleep(5)
        print("connected_clients after the disconnect:", get_info_field(router, "connected_clients"))
    signaled_at = time.monotonic()
    router.send_signal(signal.SIGTERM)
    if wait_until(lambda: not router.is_running(), EXIT_TIMEOUT_SECONDS):
        print(f"the router exited after {time.monotonic() - signaled_at:.1f} s")
        return []
    return [f"the router still runs {EXIT_TIMEOUT_SECONDS} s after SIGTERM, expected about 3 s"]


run_reproduction(reproduce)
