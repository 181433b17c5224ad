"""A retry of ONCE applies again after the ttl-seconds of its token.

Cause: the request names no time, so it equals a new one. See journal/once-without-token.md.

--control gives a deadline instead.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    request = ("ONCE", "{t}token", *(("EXAT", int(time.time()) + 60) if IS_CONTROL else (1,)), "INCR", "{t}count")
    require_setup(leader.run_command(*request) == 1, "ONCE failed")
    wait_until(lambda: leader.run_command("EXISTS", "{t}token") == 0, 5)
    reply = leader.run_command(*request)
    return [f"the retry returned {reply}"] if reply == 2 else []


run_reproduction(reproduce, controller_count=1)
