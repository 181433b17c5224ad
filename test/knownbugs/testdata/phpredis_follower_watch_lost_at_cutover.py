"""With reads from followers, phpredis commits without its WATCH after an earlier handover and a cutover.

Cause: the new leader accepts WATCH. The slot moves, and the former leader forwards the transaction to the
destination, where readOnlyWatchCounts is 0.

--control leaves out the handover. WATCH then fails after a loop of MOVED.
"""

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

# Each client chooses one of two followers at random.
KEYS = [k for k in (f"wallet:{i}" for i in range(40)) if compute_slot(k) < 8000][:10]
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
    if not IS_CONTROL:
        cluster.require_tool("shard", "transfer-leadership", 0)
    overwritten_count = 0
    for key, client in clients.items():
        if exchange_line(client) == "100":
            cluster.require_tool("migrate", "--slots", compute_slot(key), "--to", 1, "--observe", "0s")
            cluster.write_key(key, 1100)
            exchange_line(client)
            overwritten_count += cluster.require_leader(key).run_command("GET", key) == b"70"
    return [f"{overwritten_count} of {len(KEYS)} purchases overwrote a deposit"] if overwritten_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
