"""With reads from followers, phpredis commits without its WATCH between two handovers.

Trigger: the client reads a key. The leadership moves. The client runs WATCH and GET, a deposit is acknowledged,
the leadership moves again, and the client commits.

Cause: after a read, phpredis sends WATCH to a follower of its map, and the transaction to the first leader.
The node that runs the transaction does not know of the watch.

--control omits the second handover.
"""

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client

# Each client chooses one of two followers at random.
KEYS = [f"wallet:{index}" for index in range(16)]
PROGRAM = """
[, $seed, $key] = $argv;
$client = new RedisCluster(null, [$seed], 0.5, 1);
$client->setOption(RedisCluster::OPT_SLAVE_FAILOVER, RedisCluster::FAILOVER_DISTRIBUTE_SLAVES);
echo $client->get($key), "\n";
fgets(STDIN);
try {
    $client->watch($key);
} catch (RedisClusterException $error) {
    exit($error->getMessage() . "\n");
}
echo $balance = $client->get($key), "\n";
fgets(STDIN);
try {
    echo json_encode($client->multi()->set($key, $balance - 30)->exec()), "\n";
} catch (RedisClusterException $error) {
    exit($error->getMessage() . "\n");
}
"""


def reproduce(cluster):
    cluster.start_cluster()
    clients = {}
    for key in KEYS:
        cluster.write_key(key, 100)
        clients[key] = start_client("php", "-r", PROGRAM, cluster.nodes[0].address, key)
        require_setup(clients[key].stdout.readline() == "100\n", "phpredis did not read the balance")
    cluster.require_tool("shard", "transfer-leadership", 0)
    watched_keys = [key for key, client in clients.items() if exchange_line(client) == "100"]
    for key in require_setup(watched_keys, "no WATCH reached the new leader"):
        cluster.write_key(key, 1100)
    if not IS_CONTROL:
        cluster.require_tool("shard", "transfer-leadership", 0)
    overwritten_count = 0
    for key in watched_keys:
        exchange_line(clients[key])
        overwritten_count += cluster.require_leader(key).run_command("GET", key) == b"70"
    return [f"{overwritten_count} of {len(KEYS)} purchases overwrote a deposit"] if overwritten_count else []


if __name__ == "__main__":
    run_reproduction(reproduce)
