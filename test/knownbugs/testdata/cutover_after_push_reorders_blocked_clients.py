"""A cutover just after a push serves the blocked clients of one router in any order, and a later read passes them.

Cause: the hold stops the woken pops. The router sends them to the new owner concurrently, where each finds an element
and runs without being queued. The router delays only writes behind them. See journal/blocked-order-at-cutover.md.

--control starts no migration.
"""

import resource
import time
from contextlib import ExitStack, closing

from harness import (
    IS_CONTROL,
    ROUTER_PORT,
    Cluster,
    Connection,
    compute_slot,
    encode_command,
    require_setup,
    run_reproduction,
    wait_until,
)

CLIENT_COUNT = 2_000
SEARCH_SECONDS = 5 if IS_CONTROL else 30
SETUP_TIMEOUT_SECONDS = 150
# A cutover waits for a long script, so its hold begins just after the push has committed.
SCRIPT = """
for index = 1, tonumber(ARGV[1]) do redis.call('RPUSH', KEYS[1], index) end
local function read_seconds() local time = redis.call('TIME') return time[1] + time[2] / 1e6 end
local start = read_seconds()
while read_seconds() - start < 0.8 do end
return 1
"""


def wait_for_blocked_count(observer: Connection, blocked_count: int) -> bool:
    expected = f"blocked_clients:{blocked_count}\r".encode()
    return bool(wait_until(lambda: expected in observer.run_command("INFO", "clients"), 20, 0.001))


def run_round(cluster: Cluster, key: str) -> tuple[int, int] | None:
    """Returns the number of clients with another's element and the reply to LLEN, or None if a command has failed."""
    destination = int(cluster.require_leader(key) in cluster.shards[0])
    with ExitStack() as stack:
        pusher, *clients = [stack.enter_context(closing(Connection(ROUTER_PORT))) for _ in range(1 + CLIENT_COUNT)]
        if not wait_for_blocked_count(pusher, 0):
            return None
        for blocked_count, client in enumerate(clients, 1):
            client.socket.sendall(encode_command("BLPOP", key, 0))
            if not wait_for_blocked_count(pusher, blocked_count):
                return None
        pusher.socket.sendall(encode_command("EVAL", SCRIPT, 1, key, CLIENT_COUNT) + encode_command("LLEN", key))
        if not IS_CONTROL:
            cluster.run_tool("migrate", "--slots", compute_slot(key), "--to", destination, timeout_seconds=30)
        if pusher.read_reply() != 1:
            return None
        length, replies = pusher.read_reply(), [client.read_reply() for client in clients]
    if not isinstance(length, int) or not all(isinstance(reply, list) for reply in replies):
        return None
    return sum(int(reply[1]) != position for position, reply in enumerate(replies, 1)), length


def reproduce(cluster: Cluster) -> list[str]:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.start_cluster()
    cluster.start_router()
    start_time, round_index, has_result = time.monotonic(), 0, False
    while time.monotonic() - start_time < (SEARCH_SECONDS if has_result else SETUP_TIMEOUT_SECONDS):
        round_index += 1
        try:
            result = run_round(cluster, f"jobs:{round_index}")
        except OSError:
            result = None
        if result is None:
            print(f"a command of round {round_index} has failed")
            continue
        has_result, (wrong_count, length) = True, result
        print(summary := f"{wrong_count} of {CLIENT_COUNT} clients got another's element, and LLEN returned {length}")
        if wrong_count or length:
            return [summary]
    require_setup(has_result, f"no round has completed within {SETUP_TIMEOUT_SECONDS} s")
    return []


run_reproduction(reproduce, shard_count=2, controller_count=1)
