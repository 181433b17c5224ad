"""Each client sends the recipes of docs/clients.md for ONCE twice, and each must apply once."""

import sys
import time

from harness import Cluster, run_reproduction, start_client

REDIS_PY = """
import sys, redis
port, tag, deadline = sys.argv[1:]
cluster = redis.RedisCluster("127.0.0.1", int(port))
cluster.execute_command("ONCE", tag + "1", "PXAT", deadline, "DECRBY", tag + "wallet", 30)
pipeline = cluster.pipeline(transaction=True)
pipeline.execute_command("ONCE", tag + "2", "PXAT", deadline)
print(pipeline.decrby(tag + "wallet", 30).execute()[1])
"""
IOREDIS = """
const { Cluster, Command } = require("ioredis");
const [, port, tag, deadline] = process.argv;
const cluster = new Cluster([{ host: "127.0.0.1", port }]);
const command = new Command("once", [tag + 1, "PXAT", deadline, "DECRBY", tag + "wallet", 30]);
command.getKeys = () => [tag + 1];
cluster.sendCommand(command).then(async () => {
  const replies = await cluster.multi().call("once", tag + 2, "PXAT", deadline).decrby(tag + "wallet", 30).exec();
  console.log(String(replies[1][1]));
  cluster.disconnect();
});
"""
NODE_REDIS = """
const [, port, tag, deadline] = process.argv;
const cluster = require("redis").createCluster({ rootNodes: [{ url: "redis://127.0.0.1:" + port }] });
cluster.connect().then(async () => {
  await cluster.sendCommand(tag + 1, false, ["ONCE", tag + 1, "PXAT", deadline, "DECRBY", tag + "wallet", "30"]);
  const multi = cluster.multi().addCommand(tag + 2, false, ["ONCE", tag + 2, "PXAT", deadline]);
  console.log(String((await multi.decrBy(tag + "wallet", 30).exec())[1]));
  await cluster.close();
});
"""
PHPREDIS = """
[, $port, $tag, $deadline] = $argv;
$cluster = new RedisCluster(null, ["127.0.0.1:$port"]);
$cluster->rawCommand("{$tag}1", "ONCE", "{$tag}1", "PXAT", $deadline, "DECRBY", "{$tag}wallet", 30);
$cluster->multi()->rawCommand("{$tag}2", "ONCE", "{$tag}2", "PXAT", $deadline);
echo $cluster->decrBy("{$tag}wallet", 30)->exec()[1];
"""
PROGRAMS = {
    "redis-py": (sys.executable, "-c", REDIS_PY),
    "ioredis": ("node", "-e", IOREDIS),
    "node-redis": ("node", "-e", NODE_REDIS),
    "phpredis": ("php", "-r", PHPREDIS),
}


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    deadline_millis, violations = int(time.time() + 600) * 1000, []
    for name, program in 2 * list(PROGRAMS.items()):
        output, _ = start_client(*program, cluster.nodes[0].port, f"{{{name}}}", deadline_millis).communicate()
        if output.strip() != "-60":
            violations.append(f"{name} printed {output!r}, expected -60")
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
