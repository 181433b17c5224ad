"""A ONCE token has expired when it commits, so a retry right after the commit applies the command again.

Trigger: both followers are paused for longer than the TTL and another 60 s, with the entry in their sockets.

Cause: the next leader cannot know when the commit ended, and assumes that it took at most 60 s.

--control pauses the followers for longer than the TTL only.
"""

import signal
import time

from harness import IS_CONTROL, Connection, require_setup, run_reproduction, wait_until

WALLET_KEY, TTL_SECONDS = "{player}:wallet", 10
PURCHASE = ["ONCE", "{player}:order", TTL_SECONDS, "DECRBY", WALLET_KEY, 30]
PAUSE_SECONDS = TTL_SECONDS + (5 if IS_CONTROL else 65)


def get_integer_reply(cluster, *command):
    reply = cluster.require_leader(WALLET_KEY).run_command(*command)
    return reply if isinstance(reply, int) else None


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(WALLET_KEY, 100)
    leader = cluster.require_leader(WALLET_KEY)
    connection, followers = Connection(leader.port), [node for node in cluster.nodes if node is not leader]
    for node in followers:
        node.send_signal(signal.SIGSTOP)
    print("the first attempt got:", connection.run_command(*PURCHASE))
    time.sleep(PAUSE_SECONDS)
    for node in followers:
        node.send_signal(signal.SIGCONT)
    balance = require_setup(wait_until(lambda: get_integer_reply(cluster, *PURCHASE), 60), "the retry failed")
    return [f"one purchase of 30 left {balance} of 100 coins"] if balance != 70 else []


if __name__ == "__main__":
    run_reproduction(reproduce)
