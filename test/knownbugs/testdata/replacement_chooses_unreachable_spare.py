"""`replica replace` chooses a spare that no peer can connect to, although another spare is usable.

Cause: without a named spare, heartbeats count as proof that a spare is usable.

--control starts both spares with their right peer addresses.
"""

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    dead_node = next(node for node in cluster.nodes if node is not leader)
    spares = [cluster.add_node("machine-3"), cluster.add_node("machine-4")]
    if not IS_CONTROL:
        spares[0].command += ["--peer-advertise", "127.0.0.1:20000"]
    for spare in spares:
        spare.start_process()
        require_setup(
            wait_until(lambda spare=spare: spare.address in str(cluster.get_status()["spares"]), 60),
            "a spare did not register",
        )
    dead_node.stop_process()
    exit_code, output = cluster.run_tool("replica", "replace", dead_node.address, timeout_seconds=30)
    if exit_code == 0:
        return []
    require_setup(spares[0].address in str(cluster.get_status()["shards"]), output)
    return [f"the shard was given the unreachable spare: {output}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
