"""Behind a read of a failed shard, a router refuses a healthy shard's PUBLISH, transactions that publish, and the rest
of their slot.

Promise: in an outage, a pipeline's "commands for the failed shard are refused" (docs/router.md), and "other shards
serve" (docs/design/router.md). The error even blames the healthy shard. Clients that pipeline automatically send such
pipelines by themselves.

Trigger: the second shard is unreachable. One pipeline has a GET for it, and then a PUBLISH and a transaction for the
first shard.

Cause: a request that publishes waits for all earlier ones, but submitBatches (internal/router/batch.go) does not
restart its deadline after that wait. It is sent with no time left.

--control omits the PUBLISH commands.
"""

import signal

from clients_support import Resp3Connection, start_router
from harness import IS_CONTROL, ROUTER_PORT, ErrorReply, require_setup, run_reproduction

FAILED_SHARD_KEY, HEALTHY_SHARD_KEY = "player:1", "player:2"


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    for node in cluster.shards[1]:
        node.send_signal(signal.SIGSTOP)
    publication, increment = (
        ["ECHO", "message"] if IS_CONTROL else ["PUBLISH", "events", "message"],
        ["INCR", HEALTHY_SHARD_KEY],
    )
    commands = [["GET", FAILED_SHARD_KEY], publication, ["MULTI"], increment, publication, ["EXEC"], increment]
    replies = Resp3Connection(ROUTER_PORT).run_pipeline(commands)
    require_setup(isinstance(replies[0], ErrorReply), f"the failed shard answered {replies[0]}")
    return [
        f"{command[0]} got {reply}"
        for command, reply in list(zip(commands, replies, strict=False))[1:]
        if isinstance(reply, ErrorReply)
    ]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
