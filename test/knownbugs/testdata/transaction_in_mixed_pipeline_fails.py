"""With ioredis's scaleReads, the transaction in the pipeline GET a, INCR b, GET b, MULTI, INCR c, EXEC fails.

Trigger: a connection of ioredis watches a key on the leader.

Cause: the follower forwards INCR b, so that GET b cannot overtake it. It redirects the transaction, which could bypass
that WATCH. ioredis resends a transaction only if no write of its pipeline has succeeded.

--control watches no key.
"""

from pathlib import Path

from harness import IS_CONTROL, Connection, require_setup, run_reproduction, start_client


def reproduce(cluster):
    cluster.start_cluster()
    watcher = Connection(cluster.require_leader().port)
    watcher.run_command("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
    if not IS_CONTROL:
        require_setup(watcher.run_command("WATCH", "key") == "OK", "WATCH failed")
    program = Path(__file__).with_name("mixed_transaction.cjs")
    client = start_client("node", program, cluster.nodes[0].port, "slave")
    outcome = client.stdout.readline().strip()
    require_setup(outcome, "ioredis printed no outcome")
    return [] if outcome == "ok" else [f"the transaction failed with {outcome}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
