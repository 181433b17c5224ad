"""With ioredis's scaleReads, the transaction in the pipeline GET a, INCR b, GET b, MULTI, INCR c, EXEC fails.

Cause: the follower refuses GET b, so that it cannot overtake the redirected INCR b. ioredis resends a pipeline only
if all its errors are the same redirect.

--control leaves scaleReads off.
"""

from pathlib import Path

from harness import IS_CONTROL, require_setup, run_reproduction, start_client


def reproduce(cluster):
    cluster.start_cluster()
    program = Path(__file__).with_name("mixed_transaction.cjs")
    client = start_client("node", program, cluster.nodes[0].port, "master" if IS_CONTROL else "slave")
    outcome = client.stdout.readline().strip()
    require_setup(outcome, "ioredis printed no outcome")
    return [] if outcome == "ok" else [f"the transaction failed with {outcome}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
