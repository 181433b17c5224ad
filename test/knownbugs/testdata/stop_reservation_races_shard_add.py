"""Concurrent `ok-to-stop` of two spares and `shard add` both succeed. --control runs them in sequence."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    spares = [cluster.add_node(f"machine-{index + 3}") for index in range(3)]
    cluster.start_cluster()
    seed = cluster.nodes[0].address
    for attempt in range(1, 11):
        require_setup(
            wait_until(lambda: cluster.is_healthy() and len(cluster.get_status()["spares"]) == 3, 30), "no spares"
        )
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
            stop = pool.submit(
                cluster.run_tool,
                "ok-to-stop",
                spares[0].address,
                spares[1].address,
                "--timeout",
                "0",
                "--reserve",
                "5s",
                seed=seed,
            )
            time.sleep(random.uniform(0, 0.0005))
            addition = pool.submit(cluster.run_tool, "shard", "add", seed=seed)
        print(attempt, stop.result(), addition.result())
        if stop.result()[0] == 0 and addition.result()[0] == 0:
            cluster.write_key("key", 1)
            print(
                cluster.run_tool(
                    "migrate", "--slots", compute_slot("key"), "--to", cluster.get_status()["shards"][-1]["id"]
                )
            )
            for node in spares[:2]:
                node.stop_process(signal.SIGTERM)
            return [
                f"both passed in run {attempt}; key is served: {bool(cluster.find_leader('key', timeout_seconds=8))}"
            ]
        if addition.result()[0] == 0:
            cluster.require_tool("shard", "remove", cluster.get_status()["shards"][-1]["id"])
        else:
            for node in spares[:2]:
                node.stop_process(signal.SIGTERM)
                node.start_process()
        time.sleep(1)
    return []


run_reproduction(reproduce)
