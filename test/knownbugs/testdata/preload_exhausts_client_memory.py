"""The preload of one pipeline of large reads takes all client memory, so the writes of other clients get OOM and their
connections are closed.

Promise: docs/clients.md, "Large replies, such as `ZRANGE key 0 -1`, are streamed at the client's pace and delay nobody
else". Large requests wait "up to 20 s for earlier large requests" before they get `OOM`.

Trigger: one connection sends pipelines of GET for values of 4 MiB that are not in the page cache, and reads its replies
at once. Another connection repeats a SET of 16 MiB. The node has 64 MiB of client memory.

Cause: Shard.Preload in internal/shard/preload.go runs commands with IsNested, so each of the 16 preloaders copies a
reply that the real run streams. preloadJob.preloadCommands in internal/server/preload.go charges that to the clients'
budget, without a claim or a lease.

--control sends the same commands one at a time.
"""

import signal
import threading
import time

from core_support import evict_page_cache, load_random_values
from harness import IS_CONTROL, MIB, Connection, ErrorReply, require_setup, run_reproduction

KEY_COUNT, VALUE_BYTES, WRITER_COUNT, WRITTEN_BYTES = 40, 4 * MIB, 1, 16 * MIB
DURATION_SECONDS, MEMORY_WAIT_SECONDS = 60, 20


def reproduce(cluster):
    cluster.start_cluster()
    load_random_values(cluster, "large", KEY_COUNT * VALUE_BYTES, VALUE_BYTES)
    cluster.write_key("other", "value")
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    for node in cluster.nodes:
        node.start_process()
    leader, refusals = cluster.require_leader(), []
    deadline = time.monotonic() + DURATION_SECONDS

    def write_values():
        # NX keeps the disks idle, and needs the same input buffer as a write.
        connection, value = Connection(leader.port), bytes(WRITTEN_BYTES)
        while (started_at := time.monotonic()) < deadline:
            try:
                reply = connection.run_command("SET", "other", value, "NX")
            except OSError as error:
                connection, reply = Connection(leader.port), ErrorReply(f"OOM or a closed connection: {error}")
            if isinstance(reply, ErrorReply) and "OOM" in reply and time.monotonic() - started_at < MEMORY_WAIT_SECONDS:
                refusals.append(reply)
                connection = Connection(leader.port)
            time.sleep(0.01)

    for _ in range(WRITER_COUNT):
        threading.Thread(target=write_values, daemon=True).start()
    reader, commands = Connection(leader.port), [["GET", f"{{large}}{index}"] for index in range(KEY_COUNT)]
    while time.monotonic() < deadline and not refusals:
        evict_page_cache(leader.directory)
        replies = (
            [reader.run_command(*command) for command in commands] if IS_CONTROL else reader.run_pipeline(commands)
        )
        require_setup(all(isinstance(reply, bytes) for reply in replies), "a GET has failed")
    require_setup(cluster.require_leader() is leader, "the leader has changed")
    return (
        [f"{len(refusals)} commands of other clients failed at once, the first with: {refusals[0]}"] if refusals else []
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
