"""Restored members of megabytes take a node beyond --memory.

Cause: a member is part of its storage key, and Pebble keeps the smallest and largest key of each table in
memory and in its MANIFEST. No budget covers them. Only RESTORE and imports can add a member above 1 MiB.

--control stores the same bytes as hash values.
"""

import os

from harness import IS_CONTROL, require_setup, run_reproduction, start_valkey, wait_until

KEY_COUNT, MEMBER_BYTES = 60, 4_000_000
SOURCE_PORT = 24000


def write_random_key(cluster, source):
    text = os.urandom(MEMBER_BYTES)
    command = ["HSET", text[:16], "field", text] if IS_CONTROL else ["SADD", text[:16], text]
    source.run_command(*command)
    restore = ["RESTORE", text[:16], 0, source.run_command("DUMP", text[:16]), "REPLACE"]
    source.run_command("DEL", text[:16])
    require_setup(wait_until(lambda: cluster.require_leader().run_command(*restore) == "OK", 60), "a write failed")


def reproduce(cluster):
    cluster.start_cluster()
    _, source = start_valkey(SOURCE_PORT)
    for _ in range(KEY_COUNT):
        write_random_key(cluster, source)
    return cluster.require_leader().check_memory("VmHWM", 1.5)


if __name__ == "__main__":
    run_reproduction(reproduce)
