"""A follower answers PTTL with more than any write has set.

Trigger: clients repeat SET PX 10000 on the leader while another reads PTTL on a follower. It needs a delay of a few
milliseconds between the leader's answer and its processing, which 10 ms of SIGSTOP make.

Cause: internal/redis/command/expiry.go, getLeaderMillis, subtracts the lower bound of the leader's clock from an
expiry time that a later write has set. The error is at most 50 ms.

With --control, the reader uses the leader.
"""

import concurrent.futures
import signal
import time

from harness import IS_CONTROL, Connection, run_reproduction

TTL_MILLIS = 10_000


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    follower = next(node for node in cluster.nodes if node is not leader)
    deadline = time.monotonic() + 15

    def repeat_command(node, *arguments):
        connection, replies = Connection(node.port), []
        connection.run_command("READONLY")
        while time.monotonic() < deadline:
            replies.append(connection.run_command(*arguments))
        return replies

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        for _ in range(3):
            pool.submit(repeat_command, leader, "SET", "key", 1, "PX", TTL_MILLIS)
        reader = pool.submit(repeat_command, leader if IS_CONTROL else follower, "PTTL", "key")
        while time.monotonic() < deadline:
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                follower.send_signal(signal_number)
                time.sleep(0.01)
    replies = [reply for reply in reader.result() if isinstance(reply, int)]
    excess_count = sum(reply > TTL_MILLIS for reply in replies)
    summary = f"{excess_count} of {len(replies)} PTTL replies exceed PX {TTL_MILLIS}; the maximum is {max(replies)}"
    print(summary)
    return [summary] if excess_count else []


if __name__ == "__main__":
    run_reproduction(reproduce)
