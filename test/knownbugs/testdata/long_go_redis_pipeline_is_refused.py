"""After a failover, a router refuses the rest of a go-redis pipeline from 4 s on, although its ReadTimeout is 60 s.

Cause: without a declared timeout, a router assumes go-redis's default (internal/router/deadlines.go), after which the
library resends the whole pipeline.

--control sends no library name, which disables that rule.
"""

import json
import signal
import time

from clients_support import start_router
from harness import BINARY_DIRECTORY, IS_CONTROL, run_reproduction, start_client

COMMAND_COUNT = 600_000


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    leader = cluster.require_leader()
    flags = ["-disable-identity"] if IS_CONTROL else []
    client = start_client(
        BINARY_DIRECTORY / "longpipeline", "-address", router.address, "-commands", COMMAND_COUNT, *flags
    )
    client.stdout.readline()
    time.sleep(0.5)
    leader.send_signal(signal.SIGSTOP)
    result = json.loads(client.stdout.readline())
    print(result)
    return [f"{count} of {COMMAND_COUNT} commands got {error}" for error, count in result["errors"].items()]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
