"""After a short outage of slot 0, another connection's script makes a connection's second message pass its first.

See journal/bugs/requests/late-script-messages-lose-their-order.md.

--control omits the other connection.
"""

import signal
import time

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, require_setup, run_reproduction, wait_until

SCRIPT = "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', ARGV[1], ARGV[2])"
FIRST_KEY, SECOND_KEY = "{a}:count", "{d}:count"  # Slots 15495 and 11298, on shard 1
ROUND_COUNT = 3 if IS_CONTROL else 10


def publish_by_script(connection: Connection, key: str, channel: str, message: str) -> None:
    require_setup(connection.run_command("EVAL", SCRIPT, 1, key, channel, message) == 0, "the script has failed")


def run_round(cluster: Cluster) -> list[str]:
    """Returns the messages in the order of their delivery."""
    subscriber, publisher = Connection(ROUTER_PORT), Connection(ROUTER_PORT)
    subscriber.run_command("SUBSCRIBE", "state")
    paused = cluster.shards[0][:2]
    for node in paused:
        node.send_signal(signal.SIGSTOP)
    publish_by_script(publisher, FIRST_KEY, "state", "first")
    publish_by_script(publisher, SECOND_KEY, "state", "second")
    if not IS_CONTROL:
        publish_by_script(Connection(ROUTER_PORT), SECOND_KEY, "other", "message")
    time.sleep(0.5)
    for node in paused:
        node.send_signal(signal.SIGCONT)
    return [subscriber.read_reply()[2].decode() for _ in range(2)]


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.start_router()
    for _ in range(ROUND_COUNT):
        print(messages := run_round(cluster))
        if messages != ["first", "second"]:
            return [f"the subscriber got {messages}"]
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
    return []


run_reproduction(reproduce, shard_count=2, controller_count=1)
