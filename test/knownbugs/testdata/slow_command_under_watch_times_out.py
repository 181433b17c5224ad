"""Under WATCH, a slow command of ioredis gets UNKNOWNOUTCOME after a handover, although every node is healthy.

Cause: the former leader forwards the command, and waits only 1.8 s for its reply.

--control omits the handover.
"""

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:scores"
MEMBER_COUNT, BATCH_SIZE = 300_000, 1000
PROGRAM = """
const { once } = require("node:events");
const { Cluster } = require("ioredis");
const [port, key] = process.argv.slice(1);
const client = new Cluster([{ host: "127.0.0.1", port: Number(port) }]);
client.watch(key).then(async (reply) => {
  console.log(reply);
  await once(process.stdin, "data");
  const sources = Array(12).fill(key);
  console.log(String(await client.zunionstore(`${key}:sum`, sources.length, sources).catch(String)));
});
"""


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader(KEY)
    for start in range(0, MEMBER_COUNT, BATCH_SIZE):
        arguments = [part for index in range(start, start + BATCH_SIZE) for part in (index, f"member:{index}")]
        require_setup(leader.run_command("ZADD", KEY, *arguments) == BATCH_SIZE, "ZADD failed")
    client = start_client("node", "-e", PROGRAM, leader.port, KEY)
    require_setup(client.stdout.readline() == "OK\n", "ioredis did not watch the key")
    if not IS_CONTROL:
        cluster.require_tool("shard", "transfer-leadership", 0)
    if "UNKNOWNOUTCOME" in (outcome := exchange_line(client)):
        return [f"ZUNIONSTORE failed with {outcome}"]
    require_setup(outcome == str(MEMBER_COUNT), f"ZUNIONSTORE returned {outcome}")
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="2048MiB")
