"""A read that waits for a stalled disk gets no reply, although another replica has become the leader.

Trigger: fanotify blocks the leader's reads of its tables.

Cause: a read of a table cannot be cancelled, and the connection's replies are written by the blocked worker.

--control permits the reads.
"""

import ctypes
import os
import select
import struct
import subprocess
import threading

from harness import IS_CONTROL, Connection, encode_command, run_reproduction, wait_until

FAN_CLOEXEC, FAN_CLASS_CONTENT, FAN_MARK_ADD, FAN_MARK_MOUNT, FAN_ACCESS_PERM, FAN_ALLOW = 1, 4, 1, 0x10, 0x20000, 1
EVENT_FORMAT = "IBBHQii"
KEY_COUNT, VALUE_BYTES, READER_COUNT = 400, 200_000, 4


def intercept_table_reads(directory, is_readable):
    """Blocks the reads of tables on the mount at directory while the event is_readable is clear."""
    libc = ctypes.CDLL(None, use_errno=True)
    group = libc.fanotify_init(FAN_CLOEXEC | FAN_CLASS_CONTENT, os.O_RDONLY)
    mask = ctypes.c_uint64(FAN_ACCESS_PERM)
    if group < 0 or libc.fanotify_mark(group, FAN_MARK_ADD | FAN_MARK_MOUNT, mask, -1, bytes(directory)) < 0:
        raise OSError(ctypes.get_errno(), "fanotify with FAN_ACCESS_PERM failed")

    def answer_event(descriptor):
        if os.readlink(f"/proc/self/fd/{descriptor}").endswith(".sst"):
            is_readable.wait()
        os.write(group, struct.pack("iI", descriptor, FAN_ALLOW))
        os.close(descriptor)

    def read_events():
        while True:
            for *_, descriptor, _ in struct.iter_unpack(EVENT_FORMAT, os.read(group, 4096)):
                threading.Thread(target=answer_event, args=[descriptor], daemon=True).start()

    threading.Thread(target=read_events, daemon=True).start()


def reproduce(cluster):
    is_readable_by_node = {node: threading.Event() for node in cluster.nodes}
    for node, is_readable in is_readable_by_node.items():
        is_readable.set()
        node.directory.mkdir()
        subprocess.run(["mount", "--bind", node.directory, node.directory], check=True)
        intercept_table_reads(node.directory, is_readable)
    cluster.start_cluster()
    # The values exceed the record cache, so the first ones are only in tables.
    writer = Connection(cluster.require_leader().port)
    for index in range(KEY_COUNT):
        writer.run_command("SET", f"key:{index}", "x" * VALUE_BYTES)
    leader = cluster.require_leader()
    connections = [Connection(leader.port) for _ in range(READER_COUNT)]
    if not IS_CONTROL:
        is_readable_by_node[leader].clear()
    for index, connection in enumerate(connections):
        connection.socket.sendall(encode_command("GETRANGE", f"key:{index}", 0, 0))

    def count_pending_reads():
        return READER_COUNT - len(select.select([connection.socket for connection in connections], [], [], 0)[0])

    if wait_until(lambda: count_pending_reads() == 0, 20):
        return []
    followers = [node for node in cluster.nodes if node is not leader]
    if not cluster.find_leader("key", followers) or wait_until(lambda: count_pending_reads() == 0, 10):
        return []
    return [f"{count_pending_reads()} of {READER_COUNT} reads have no reply 10 s after the handover"]


if __name__ == "__main__":
    run_reproduction(reproduce, memory="64MiB")
