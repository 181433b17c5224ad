"""After a change of the leader, a command that does not pass their router takes the element of blocked clients.

Cause: only their router knows the waits, and it orders only its own writes behind them. The script pauses it, which
widens the interval until it queues them again. See journal/blocked-order-across-processes.md.

--control keeps the leader.
"""

import signal

from harness import IS_CONTROL, Connection, encode_command, require_setup, run_reproduction, wait_until
from leads_support import start_router


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    consumer = Connection(router.port)
    consumer.socket.sendall(encode_command("BLPOP", "queue", 0))
    require_setup(
        wait_until(lambda: b"blocked_clients:1" in router.run_command("INFO", "clients"), 30), "BLPOP did not block"
    )
    router.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        cluster.require_tool("shard", "transfer-leadership", 0)
    producer = Connection(cluster.require_leader("queue").port)
    length, element = producer.run_pipeline([("RPUSH", "queue", "order"), ("LPOP", "queue")])
    router.send_signal(signal.SIGCONT)
    require_setup(length == 1, f"RPUSH returned {length}")
    return [] if element is None else [f"LPOP took {element!r} from the blocked client"]


run_reproduction(reproduce, controller_count=1)
