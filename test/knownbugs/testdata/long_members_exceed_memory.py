"""Members of megabytes take a node beyond --memory.

Cause: a member is part of its storage key, and Pebble keeps the smallest and largest key of each table in
memory and in its MANIFEST. No budget covers them.

--control stores the same bytes as hash values.
"""

import os

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until

KEY_COUNT, MEMBER_BYTES = 60, 4_000_000


def write_random_key(cluster):
    text = os.urandom(MEMBER_BYTES)
    command = ["HSET", text[:16], "field", text] if IS_CONTROL else ["SADD", text[:16], text]
    require_setup(wait_until(lambda: cluster.require_leader().run_command(*command) in (0, 1), 60), "a write failed")


def reproduce(cluster):
    cluster.start_cluster()
    for _ in range(KEY_COUNT):
        write_random_key(cluster)
    return cluster.require_leader().check_memory("VmHWM", 1.5)


if __name__ == "__main__":
    run_reproduction(reproduce)
