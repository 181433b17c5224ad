"""With reads from followers, a cutover makes phpredis commit a transaction without its WATCH.

Trigger: the client runs WATCH and GET. The slot moves, a deposit is acknowledged, and the client reads a value
that is too large to be forwarded.

Cause: the read goes to a follower, which cannot know of the watch, and its MOVED changes the client's map.

--control reads from the leader.
"""

from harness import IS_CONTROL, IS_ROUTED, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"
PROGRAM = """
[, $seed, $key, $source] = $argv;
$client = new RedisCluster(null, [$seed]);
if ($source === "followers") {
    $client->setOption(RedisCluster::OPT_SLAVE_FAILOVER, RedisCluster::FAILOVER_DISTRIBUTE_SLAVES);
} elseif ($source === "any") {
    $client->setOption(RedisCluster::OPT_SLAVE_FAILOVER, RedisCluster::FAILOVER_DISTRIBUTE);
}
$client->watch($key);
echo $balance = $client->get($key), "\n";
fgets(STDIN);
try {
    $client->get("{player}:prices");
} catch (RedisClusterException) {
    exit("the read failed\\n");
}
echo json_encode($client->multi()->set($key, $balance - 30)->exec()), "\n";
"""


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    cluster.write_key("{player}:prices", "x" * 300_000)
    # A router lists no replica, without which FAILOVER_DISTRIBUTE_SLAVES fails every read.
    source = "leader" if IS_CONTROL else "any" if IS_ROUTED else "followers"
    client = start_client("php", "-r", PROGRAM, cluster.nodes[0].address, KEY, source)
    require_setup(client.stdout.readline() == "100\n", "phpredis did not read the balance")
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    cluster.write_key(KEY, 1100)
    outcome = exchange_line(client)
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"exec() returned {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
