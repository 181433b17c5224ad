"""A migration refuses the direct writes of a closed loop that has no queue, and whose writes take milliseconds.

Trigger: each connection waits 50 ms between a reply and its next write. Another process uses the
leader's spare CPU time. During the migration, the near follower is lost, so commits take about 40 ms.

Cause: ClientQueue takes the lower rate at a higher concurrency for a queue in the clients, and readProcessorTime does
not tell whether the node lacks CPU time. With --refuse, the migration rolls back instead.

--control leaves out the other process. It passes only if nothing else runs on the leader's core.
"""

import asyncio
import os
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable

from delay_support import DelayedLink
from harness import BINARY_DIRECTORY, IS_CONTROL, Cluster, compute_slot, encode_command, require_setup, run_reproduction
from stress_support import find_idle_core, find_tags, mount_memory_disk

CONNECTION_COUNT, THINK_SECONDS, DURATION_SECONDS = 200, 0.05, 20


async def run_load(
    port: int, tag: str, change_cluster: Callable[[], None]
) -> tuple[list[float], list[tuple[int, str]]]:
    start, latencies, errors = time.monotonic(), [], []

    async def run_writer(index: int) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        while (sent_at := time.monotonic()) < start + DURATION_SECONDS:
            writer.write(encode_command("INCR", f"{{{tag}}}{index}"))
            reply = await reader.readline()
            if reply.startswith(b":"):
                latencies.append(time.monotonic() - sent_at)
            else:
                errors.append((int(sent_at - start), reply.decode().strip()))
            await asyncio.sleep(THINK_SECONDS * random.uniform(0.5, 1.5))

    await asyncio.gather(asyncio.to_thread(change_cluster), *map(run_writer, range(CONNECTION_COUNT)))
    return latencies, errors


def reproduce(cluster: Cluster) -> list[str]:
    mount_memory_disk("2g")
    leader, near_follower, far_follower = cluster.shards[0]
    link = DelayedLink()
    far_follower.command += ["--peer-advertise", link.start_proxy(far_follower.port + 1000)]
    core = str(find_idle_core())
    leader.command[:0] = ["taskset", "-c", core]
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {int(core)})
    cluster.start_cluster()
    tag = find_tags(0, 100, 1)[0]
    cluster.run_tool("shard", "transfer-leadership", 0, "--to", leader.address)
    require_setup(cluster.require_leader(tag) is leader, "the first node does not lead")
    for index in range(300):
        require_setup(leader.run_command("SET", f"{{{tag}}}bulk{index}", os.urandom(100_000)) == "OK", "SET failed")
    cluster.require_tool("import-limit", "--shard", 1, "--bytes-per-second", "1MB")
    link.delay_seconds = 0.02
    if not IS_CONTROL:
        subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
    migrations = []

    def change_cluster() -> None:
        time.sleep(5)
        policy = "refuse" if "--refuse" in sys.argv else "throttle"
        arguments = f"migrate --seed {leader.address} --slots {compute_slot(tag)} --to 1 --on-divergence {policy}"
        migrations.append(
            subprocess.Popen([BINARY_DIRECTORY / "slotkv", *arguments.split()], stderr=subprocess.DEVNULL)
        )
        time.sleep(2)
        near_follower.stop_process()

    latencies, errors = asyncio.run(run_load(leader.port, tag, change_cluster))
    latencies.sort()
    print(f"{len(latencies)} writes; p99 {latencies[len(latencies) * 99 // 100]:.3f} s, longest {latencies[-1]:.3f} s")
    print("errors by second", dict(Counter(second for second, _ in errors)))
    violations = [f"{count} times {text}" for text, count in Counter(text for _, text in errors).items()]
    return violations + (["the migration rolled back"] if migrations[0].poll() else [])


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
