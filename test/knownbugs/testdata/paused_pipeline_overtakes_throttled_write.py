"""A pipeline that pauses between two commands continues after a write that a migration's throttle has refused.

Cause: the node cannot tell the rest of the pipeline from a request that the client has sent after reading the refusal.

--control sends both commands in one write.
"""

import os
import time

from harness import IS_CONTROL, Connection, compute_slot, encode_command, require_setup, run_reproduction, wait_until

TAG = "{player}"


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader(TAG)
    for index in range(100):
        require_setup(leader.run_command("SET", f"{TAG}:{index}", os.urandom(100_000)) == "OK", "SET failed")
    cluster.require_tool("import-limit", "--shard", 1, "--bytes-per-second", "50KB")
    cluster.require_tool("migrate", "--slots", compute_slot(TAG), "--to", 1, "--detach")

    def get_reply_after_refusal():
        leader.run_command("SET", f"{TAG}:burst", os.urandom(10_000))
        connection = Connection(leader.port)
        first, second = (encode_command("RPUSH", f"{TAG}:log", name) for name in ("first", "second"))
        connection.socket.sendall(first + second if IS_CONTROL else first)
        if "moving slot" not in str(connection.read_reply()):
            return None
        if not IS_CONTROL:
            time.sleep(2)
            connection.socket.sendall(second)
        return connection.read_reply()

    reply = require_setup(wait_until(get_reply_after_refusal, 60, 0.01), "the throttle refused no write")
    return ["the second RPUSH ran without the first"] if isinstance(reply, int) else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
