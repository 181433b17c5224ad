"""phpredis throws no exception for a plain write that a shard without a quorum refuses. It returns false.

Cause: it throws only for CLUSTERDOWN, and a node cannot tell it from a plain client that expects UNAVAILABLE.

--control throws if getLastError() is set, which docs/clients.md recommends.
"""

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

PROGRAM = """
$client = new RedisCluster(null, [$argv[1]]);
while (fgets(STDIN) !== false) {
    try {
        $client->clearLastError();
        $result = $client->set("key", "value");
        if ($argv[2] === "checked" && $client->getLastError() !== null) {
            throw new RedisClusterException($client->getLastError());
        }
        echo json_encode($result), "\\n";
    } catch (RedisClusterException) {
        echo "failed\\n";
    }
}
"""


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    checked, unchecked = (start_client("php", "-r", PROGRAM, leader.address, mode) for mode in ("checked", "unchecked"))
    require_setup(exchange_line(checked) == exchange_line(unchecked) == "true", "phpredis did not write")
    for node in cluster.nodes:
        if node is not leader:
            node.stop_process()
    require_setup(
        wait_until(lambda: leader.run_command("SET", "key", "value").startswith("UNAVAILABLE"), 30), "no refusal"
    )
    require_setup(exchange_line(checked) == "failed", "getLastError() missed the refusal")
    return ["set() returned false"] if not IS_CONTROL and exchange_line(unchecked) == "false" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
