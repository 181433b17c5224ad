"""phpredis can send ONCE only with rawCommand, which neither follows MOVED nor corrects the slot map.

--control leaves out the migration.
"""

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

PROGRAM = r"""
$client = new RedisCluster(null, [$argv[1]], 0.5, 1);
for ($order = 1; fgets(STDIN) !== false; $order++) {
    try {
        echo $client->rawCommand("{42}:wallet", "ONCE", "{42}:order:$order", 86400, "DECRBY", "{42}:wallet", 30), "\n";
    } catch (RedisClusterException $exception) {
        echo $exception->getMessage(), "\n";
    }
}
"""


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader("{42}")
    client = start_client("php", "-r", PROGRAM, leader.address)
    require_setup(exchange_line(client) == "-30", "the first purchase failed")
    if not IS_CONTROL:
        cluster.require_tool("migrate", "--slots", compute_slot("42"), "--to", int(leader in cluster.shards[0]))
    errors = [reply for reply in (exchange_line(client) for _ in range(100)) if not reply.startswith("-")]
    return [f"{len(errors)} of 100 purchases failed: {errors[-1]}"] if errors else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
