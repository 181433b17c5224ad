"""SUNSUBSCRIBE through a router discards acknowledged messages if the channel's leader is silent for 200 ms.

The router is paused while the messages are published, and the leader is paused for 500 ms at the SUNSUBSCRIBE.
With --control, it is paused for 20 ms.
"""

import signal
import time

from harness import IS_CONTROL, ROUTER_PORT, Connection, encode_command, require_setup, run_reproduction
from limits_support import start_router

MESSAGE_COUNT = 5


def reproduce(cluster):
    cluster.start_cluster()
    router, leader = start_router(cluster), cluster.require_leader("events")
    subscriber, publisher = Connection(ROUTER_PORT), Connection(leader.port)
    require_setup(isinstance(subscriber.run_command("SSUBSCRIBE", "events"), list), "SSUBSCRIBE failed")
    router.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for number in range(MESSAGE_COUNT):
        require_setup(isinstance(publisher.run_command("SPUBLISH", "events", number), int), "SPUBLISH failed")
    leader.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    subscriber.socket.sendall(encode_command("SUNSUBSCRIBE", "events"))
    router.send_signal(signal.SIGCONT)
    time.sleep(0.02 if IS_CONTROL else 0.5)
    leader.send_signal(signal.SIGCONT)
    received_count = sum(1 for _ in iter(lambda: subscriber.read_reply()[0], b"sunsubscribe"))
    print(summary := f"{received_count} of {MESSAGE_COUNT} acknowledged messages arrived")
    return [summary] if received_count < MESSAGE_COUNT else []


run_reproduction(reproduce, controller_count=1)
