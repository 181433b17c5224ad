"""A write whose client has timed out applies later, and reverts an acknowledged write.

Trigger: the router is paused, and the client keeps its connection open, as ioredis does after `commandTimeout`.
Cause: the router cannot see the timeout. See journal/bugs/clients/closed-connection-is-forwarded.md.

--control waits for the reply before the newer write.
"""

import select
import signal

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, encode_command, require_setup, run_reproduction
from leads_support import read_key, start_router


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = start_router(cluster, "--request-timeout", "30s")
    client = Connection(ROUTER_PORT)
    require_setup(client.run_command("PING") == "PONG", "PING failed")
    if not IS_CONTROL:
        router.send_signal(signal.SIGSTOP)
    client.socket.sendall(encode_command("SET", "key", "old"))
    is_answered = bool(select.select([client.socket], [], [], 30 if IS_CONTROL else 2)[0])
    require_setup(is_answered == IS_CONTROL, f"is_answered is {is_answered}")
    cluster.write_key("key", "new")
    router.send_signal(signal.SIGCONT)
    client.read_reply()
    return ["the write that had timed out reverted a newer one"] if read_key(cluster, "key") == b"old" else []


run_reproduction(reproduce, controller_count=1)
