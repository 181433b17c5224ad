"""Blocked clients that wake at once get other elements than in Valkey if their leader is starved of CPU time.

Trigger: one transaction fills the two lists of each of 100 groups of three blocked clients, all on one hash tag.
The leader runs for 2 ms at a time, with pauses of 0.3 s.

Cause: a woken client yields to those of earlier pushes for a limited time, because one of them may be stalled.

--control uses one group and no pause.
"""

import signal
import time

from harness import IS_CONTROL, Connection, encode_command, run_reproduction, start_valkey, wait_until

GROUP_COUNT, ROUND_COUNT = 1 if IS_CONTROL else 100, 3
PAUSE_COUNT = 0 if IS_CONTROL else 15


def collect_replies(port, paused_node=None):
    """Returns the reply of each blocked client, or None if a request fails, as it does during an election."""
    pusher, clients, pushes = Connection(port), [], []

    def are_all_blocked():
        return b"blocked_clients:%d\r" % len(clients) in pusher.run_command("INFO", "clients")

    for index in range(GROUP_COUNT):
        first_key, second_key = f"{{tag}}first{index}", f"{{tag}}second{index}"
        pushes += [("RPUSH", first_key, 1), ("RPUSH", second_key, 2, 3)]
        for keys in ([second_key], [second_key, first_key], [first_key]):
            clients.append(Connection(port))
            clients[-1].socket.sendall(encode_command("BLPOP", *keys, 40))
            if not wait_until(are_all_blocked, 10, interval_seconds=0.001):
                return None
    pusher.run_pipeline([["MULTI"], *pushes])
    pusher.socket.sendall(encode_command("EXEC"))
    for _ in range(PAUSE_COUNT if paused_node else 0):
        time.sleep(0.002)
        paused_node.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        paused_node.send_signal(signal.SIGCONT)
    replies = [client.read_reply() for client in clients]
    return replies if all(isinstance(reply, list) for reply in replies) else None


def reproduce(cluster):
    cluster.start_cluster()
    start_valkey(25000)
    expected = collect_replies(25000)
    for _ in range(ROUND_COUNT):
        leader = cluster.require_leader()
        actual = collect_replies(leader.port, leader)
        if not expected or not actual:
            print("a request failed, so the replies are not compared")
            break
        if difference_count := sum(left != right for left, right in zip(expected, actual, strict=True)):
            return [f"{difference_count} of {len(actual)} clients got another element than in Valkey"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
