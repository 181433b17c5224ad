"""With thousands of connections, the replies and refusals of a starved leader take far over the documented 400 ms.

Trigger: 8,000 connections each keep one script in flight on nodes with GOMAXPROCS=1. The leader shares its core with
five busy processes.

Cause: a refusal costs a receive and a send, so a round of refusals takes as long as the leader needs for those.

--control has no busy process.
"""

import os
import resource
import selectors
import time

from harness import IS_CONTROL, Connection, encode_command, require_setup, run_reproduction
from stress_support import starve_nodes

CONNECTION_COUNT, ROUND_COUNT, MAX_REPLY_SECONDS, FILE_LIMIT = 8000, 10, 0.8, 16384
BUSY_PROCESS_COUNT = 0 if IS_CONTROL else 5
SOURCE = "for index = 1, 20 do redis.call('HSET', KEYS[1], index, ARGV[1]) end return 1"


def measure_round(sockets):
    """Sends one request on each socket. Returns the longest time for which a request was seen to be unanswered."""
    longest_seconds, send_times = 0, {}
    with selectors.DefaultSelector() as selector:
        for index, connection in enumerate(sockets):
            connection.sendall(encode_command("EVAL", SOURCE, 1, f"inventory:{index}", "x" * 100))
            send_times[connection] = time.monotonic()
            selector.register(connection, selectors.EVENT_READ)
        while send_times:
            polled_at = time.monotonic()
            for key, _ in selector.select(0.01):
                require_setup(
                    key.fileobj.recv(4096).startswith((b":1", b"-CLUSTERDOWN", b"-MOVED", b"-UNKNOWNOUTCOME")),
                    "EVAL failed",
                )
                selector.unregister(key.fileobj)
                del send_times[key.fileobj]
            longest_seconds = max(longest_seconds, polled_at - next(iter(send_times.values()), polled_at))
    return longest_seconds


def reproduce(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    os.environ["GOMAXPROCS"] = "1"
    cluster.start_cluster()
    leader = cluster.require_leader()
    connections = [Connection(leader.port) for _ in range(CONNECTION_COUNT)]
    require_setup(all(connection.run_command("PING") == "PONG" for connection in connections), "PING failed")
    starve_nodes([leader], BUSY_PROCESS_COUNT)
    longest_seconds = max(measure_round([connection.socket for connection in connections]) for _ in range(ROUND_COUNT))
    print(summary := f"a request had no reply after {longest_seconds:.1f} s")
    return [summary] if longest_seconds > MAX_REPLY_SECONDS else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="512MiB")
