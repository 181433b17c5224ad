"""phpredis 5.3.7 ends with SIGSEGV on a GET after a migration between two handovers of the destination.

Cause: a bug of phpredis at the second consecutive MOVED to a node that its map does not list as a primary.

--control omits the first handover.
"""

import signal

from harness import IS_CONTROL, compute_slot, exchange_line, run_reproduction, start_client

KEY, DESTINATION_KEY = "{player}", "a"
PROGRAM = """
$client = new RedisCluster(null, [$argv[1]]);
while (fgets(STDIN) !== false) {
    $client->get($argv[2]);
    echo "ok\n";
}
"""


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader(DESTINATION_KEY)
    followers = [node for node in cluster.shards[1] if node is not leader]
    client = start_client("php", "-r", PROGRAM, leader.address, KEY)
    exchange_line(client)
    if not IS_CONTROL:
        cluster.require_tool("shard", "transfer-leadership", 1, "--to", followers[0].address)
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    exchange_line(client)
    cluster.require_tool("shard", "transfer-leadership", 1, "--to", followers[1].address)
    client.communicate("\n")
    return ["the PHP process ended with SIGSEGV"] if client.returncode == -signal.SIGSEGV else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
