"""In a pipeline that pauses for over 10 s, a forwarded transaction overtakes a redirected write of its slot.

Cause: a redirect stops the forwarding of the connection's transactions for only 10 s.

--control does not pause the pipeline.
"""

import time

from harness import IS_CONTROL, Connection, encode_command, run_reproduction

TRANSACTION = [("MULTI",), ("RPUSH", "key", "second"), ("EXEC",)]


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    connection = Connection(next(node for node in cluster.nodes if node is not leader).port)
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    connection.socket.sendall(encode_command("RPUSH", "key", "first"))
    time.sleep(0 if IS_CONTROL else 12)
    replies = [*connection.run_pipeline(TRANSACTION), connection.read_reply()]
    print(replies)
    if str(replies[0]).startswith("MOVED") and replies[-1] == [1]:
        return ["the first RPUSH got MOVED, and the transaction behind it was applied"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
