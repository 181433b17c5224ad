"""phpredis returns false or an empty array for some error replies, and 5.3 waits for its timeout after others.

Cause: RedisCluster throws only for CLUSTERDOWN, and its rawCommand for no error reply. Redis does not throw where it
expects an array. Its exec of 5.3 takes any line for an array header. The script fails only if all cases show.

--control sends requests that get no error.
"""

import subprocess

from harness import IS_CONTROL, Cluster, run_reproduction

PROGRAM = """
[$host, $port] = explode(":", $argv[1]);
$cluster = new RedisCluster(null, [$argv[1]]);
$redis = new Redis();
$redis->connect($host, (int) $port, 1, null, 0, 1);
[$script, $listKey, $otherKey] = array_slice($argv, 2);
$redis->set("{a}text", "text");
$start = microtime(true);
try {
    echo json_encode(%s);
} catch (RedisException | RedisClusterException $exception) {
    echo microtime(true) - $start >= 1 ? "timeout" : $exception->getMessage();
}
"""
FAULTY_RESULTS = {
    '$cluster->eval($script, ["{a}counter"], 1)': "false",
    '$cluster->rawCommand("{a}", "EVAL", $script, 1, "{a}counter")': "false",
    "$redis->lRange($listKey, 0, -1)": "false",
    '$redis->pipeline()->multi()->incr("{a}counter")->incr($otherKey)->exec()->exec()': "[[]]",
    '$redis->multi()->incr("{a}counter")->incr($otherKey)->exec()': "timeout",
}


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    # The script writes before it returns its error, so false does not mean that nothing has changed.
    arguments = ["redis.call('INCR', KEYS[1]) return {err='UNKNOWNOUTCOME test'}", "{a}text", "{b}counter"]
    if IS_CONTROL:
        arguments = ["return 1", "{a}list", "{a}other"]
    violations = []
    for expression, faulty_result in FAULTY_RESULTS.items():
        command = ["php", "-r", PROGRAM % expression, cluster.require_leader("{a}").address, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        print(expression, result)
        if result == faulty_result:
            violations.append(f"{expression} returned {result}")
    return violations if IS_CONTROL or len(violations) == len(FAULTY_RESULTS) else []


if __name__ == "__main__":
    run_reproduction(reproduce)
