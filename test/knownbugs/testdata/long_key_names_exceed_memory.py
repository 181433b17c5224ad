"""Keys with names of megabytes take a node beyond --memory.

Cause (inferred): the name is part of the storage key, and Pebble keeps the smallest and largest key of each table in
memory and in its MANIFEST. No budget covers them.

--control stores the same bytes as hash values.
"""

import os

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until

KEY_COUNT, NAME_BYTES = 60, 4_000_000


def write_random_key(cluster):
    text = os.urandom(NAME_BYTES)
    command = ["HSET", text[:16], "field", text] if IS_CONTROL else ["SET", text, 1]
    require_setup(
        wait_until(lambda: cluster.require_leader().run_command(*command) in ("OK", 0, 1), 60), "a write failed"
    )


def reproduce(cluster):
    cluster.start_cluster()
    for _ in range(KEY_COUNT):
        write_random_key(cluster)
    return cluster.require_leader().check_memory("VmHWM", 1.5)


if __name__ == "__main__":
    run_reproduction(reproduce)
