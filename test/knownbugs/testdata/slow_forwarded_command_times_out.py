"""With ioredis's scaleReads, a slow command in a pipeline gets UNKNOWNOUTCOME from a healthy shard.

Cause: a follower forwards a pipeline that reads and writes one key, and waits only 1.8 s for each command.

--control sends the pipeline to the leader.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction, start_client

KEY_COUNT, MEMBER_COUNT, MIN_SECONDS = 200, 20_000, 4
PROGRAM = """
const [, address, scaleReads, keyCount] = process.argv;
const client = new (require("ioredis").Cluster)([`redis://${address}`], { scaleReads });
const keys = Array(Number(keyCount)).fill("k");
client.pipeline().zcard("k").zadd("k", 0, 0).zintercard(keys.length, keys).exec().then((results) => {
  console.log(results.join(" "));
  process.exit(0);
});
"""


def reproduce(cluster):
    cluster.start_cluster()
    # The set grows until the command takes MIN_SECONDS on this machine.
    for start in range(0, 50 * MEMBER_COUNT, MEMBER_COUNT):
        leader = cluster.require_leader()
        leader.run_command("ZADD", "k", *(start + index // 2 for index in range(2 * MEMBER_COUNT)))
        start_time = time.monotonic()
        leader.run_command("ZINTERCARD", KEY_COUNT, *["k"] * KEY_COUNT)
        if time.monotonic() - start_time > MIN_SECONDS:
            break
    client = start_client("node", "-e", PROGRAM, leader.address, "master" if IS_CONTROL else "slave", KEY_COUNT)
    print(results := require_setup(client.stdout.readline(), "ioredis printed no result").strip())
    return [f"the pipeline returned {results}"] if "UNKNOWNOUTCOME" in results else []


if __name__ == "__main__":
    run_reproduction(reproduce)
