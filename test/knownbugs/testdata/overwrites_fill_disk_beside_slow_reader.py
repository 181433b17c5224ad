"""Beside a slowly read large reply, overwrites fill a small disk and get OOM, although the data has not grown.

Trigger: on each replica, a client reads a GET of 30 MB at 100 KB/s. Another overwrites 200 MiB on disks of 700 MiB,
which is below the documented size.

Cause: a streamed reply pins all of Pebble's tables, so a compaction would free nothing and is postponed
(internal/storage/compaction_space.go). No limit ends a reader that makes progress.

--control has no readers.
"""

import os
import random
import socket
import threading
import time

from harness import IS_CONTROL, MIB, Connection, encode_command, require_setup, run_reproduction, wait_until

VALUE_BYTES, BATCH_LENGTH, BYTES_PER_SECOND = 16 << 10, 16, 15 * MIB
KEY_COUNT = 200 * MIB // VALUE_BYTES
LOAD_SECONDS = 180


def start_reply(node):
    connection = Connection(node.port)
    connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    connection.run_command("READONLY")
    connection.socket.sendall(encode_command("GET", "large"))
    return connection.socket.recv(1) == b"$" and connection


def read_slowly(connection):
    while connection.socket.recv(10_000):
        time.sleep(0.1)


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=700m")
    cluster.start_cluster()
    value = os.urandom(30_000_000)
    is_written = wait_until(lambda: cluster.require_leader().run_command("SET", "large", value) == "OK", 60)
    require_setup(is_written, "SET large failed")
    for node in [] if IS_CONTROL else cluster.nodes:
        connection = require_setup(wait_until(lambda node=node: start_reply(node), 60), "GET large failed")
        threading.Thread(target=read_slowly, args=(connection,), daemon=True).start()
    connection, write_count = Connection(cluster.require_leader().port), 0
    deadline = time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        indexes = range(write_count, write_count + BATCH_LENGTH)
        keys = [f"key:{index if index < KEY_COUNT else random.randrange(KEY_COUNT)}" for index in indexes]
        try:
            errors = set(connection.run_pipeline([("SET", key, os.urandom(VALUE_BYTES)) for key in keys])) - {"OK"}
        except OSError as error:
            errors = {str(error)}
        if any("disk is full" in error for error in errors):
            return [f"a write got OOM after {write_count * VALUE_BYTES // MIB} MiB"]
        if errors:
            connection = Connection(cluster.require_leader().port)
        write_count += BATCH_LENGTH
        time.sleep(BATCH_LENGTH * VALUE_BYTES / BYTES_PER_SECOND)
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
