"""A woken client passes one of an earlier push that waits for memory, and gets another element than in Valkey.

Trigger: a stalled upload holds the client memory, and the earlier client moves a large element.
Cause: a yield to such a client ends after 225 ms. See journal/bugs/transactions/starved-leader-ignores-push-order.md.

--control starts no upload.
"""

import select

from harness import IS_CONTROL, MIB, Cluster, Connection, encode_command, require_setup, run_reproduction, wait_until
from leads_support import get_info_field, require_replies

ROUND_COUNT = 6


def is_mover_passed(cluster: Cluster, tag: str) -> bool:
    """Returns False also if BLMOVE is refused, which changes no order."""
    leader = cluster.require_leader()
    staged, source, first, second = (f"{{{tag}}}{name}" for name in ("staged", "source", "first", "second"))
    producer, mover, consumer, uploader = (Connection(leader.port) for _ in range(4))
    require_setup(wait_until(lambda: producer.run_command("RPUSH", staged, bytes(8 * MIB)) == 1, 30), "RPUSH failed")
    mover.socket.sendall(encode_command("BLMOVE", source, first, "LEFT", "LEFT", 0))
    consumer.socket.sendall(encode_command("BLPOP", first, second, 0))
    require_setup(wait_until(lambda: get_info_field(leader, "blocked_clients") == 2, 30), "the clients did not block")
    if not IS_CONTROL:
        uploader.socket.sendall(encode_command("SET", "upload", bytes(30 * MIB))[:-10])
    require_replies(producer, [["MULTI"], ["RENAME", staged, source], ["RPUSH", second, 1], ["EXEC"]])
    select.select([consumer.socket], [], [], 1)
    uploader.close()
    popped, moved = consumer.read_reply(), mover.read_reply()
    return isinstance(moved, bytes) and popped == [second.encode(), b"1"]


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    is_passed = any(is_mover_passed(cluster, f"t{index}") for index in range(ROUND_COUNT))
    return ["BLPOP took its second key before the BLMOVE of the earlier push filled its first"] if is_passed else []


run_reproduction(reproduce, controller_count=1)
