"""Unless its user declares the library, phpredis reports a pop with an unknown outcome like one from an empty list.

Cause: it throws only for CLUSTERDOWN, after which other unnamed clients would resend a write that may have run.

--control pauses no node.
"""

import signal

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client

PROGRAM = """
$client = new RedisCluster(null, [$argv[1]]);
while (fgets(STDIN) !== false) {
    try {
        echo json_encode($client->lPop("queue")), "\n";
    } catch (RedisClusterException) {
        echo "failed\n";
    }
}
"""


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader("queue")
    require_setup(leader.run_command("RPUSH", "queue", "first", "second") == 2, "RPUSH failed")
    client = start_client("php", "-r", PROGRAM, leader.address)
    require_setup(exchange_line(client) == '"first"', "phpredis did not pop")
    for node in cluster.nodes:
        if node is not leader and not IS_CONTROL:
            node.send_signal(signal.SIGSTOP)
    return ["lPop() returned false for a list with an element"] if exchange_line(client) == "false" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
