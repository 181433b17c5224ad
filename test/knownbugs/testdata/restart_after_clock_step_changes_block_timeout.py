"""After a step of a router's wall clock, its restart by SIGUSR2 changes the timeouts of all blocked commands by that
step.

Promise: docs/router.md, a new process takes over each connection with its "blocked command"; docs/design/router.md,
that keeps its timeout; README.md, no guarantee depends on a clock.
Trigger: BLPOP with a timeout of 8 s. The router's clock steps back by an hour, and it gets SIGUSR2. --control leaves
out the signal.
Cause: blockedState.StartedAt in internal/router/session_state.go is encoded as a wall time, without its monotonic
reading.
"""

import select
import time

from harness import IS_CONTROL, encode_command, require_setup, run_reproduction, wait_until
from leads_support import WallClock, get_info_field, open_connection, restart_router, start_router

BLOCK_SECONDS, TIMEOUT_SECONDS, OFFSET_SECONDS = 8, 30, -3600


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    router.stop_process()
    clock = WallClock("router", [router])
    router.start_process()
    connection = require_setup(wait_until(open_connection, 30), "the router did not start")
    require_setup(wait_until(lambda: connection.run_command("EXISTS", "queue") == 0, 30), "the router does not serve")
    connection.socket.sendall(encode_command("BLPOP", "queue", BLOCK_SECONDS))
    sent_at = time.monotonic()
    require_setup(wait_until(lambda: get_info_field(router, "blocked_clients") == 1, 5), "the client did not block")
    clock.set_offset(OFFSET_SECONDS)
    if not IS_CONTROL:
        restart_router(router)
    if select.select([connection.socket], [], [], TIMEOUT_SECONDS)[0]:
        print(f"BLPOP returned {connection.read_reply()} after {time.monotonic() - sent_at:.1f} s")
        return []
    return [f"BLPOP with a timeout of {BLOCK_SECONDS} s has no reply after {time.monotonic() - sent_at:.0f} s"]


run_reproduction(reproduce)
