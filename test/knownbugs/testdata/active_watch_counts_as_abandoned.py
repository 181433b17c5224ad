"""A check-and-set that reads more than 32 keys of another slot across a cutover overwrites an acknowledged write.

Trigger: an ioredis client without other requests runs WATCH and GET. Its slot and a catalog's slot move, and a
deposit is acknowledged. The client then reads 60 prices and sends its transaction.

Cause: admitForwarding (server/watch.go) treats the watch as abandoned at the 33rd command, whatever its age, and
suppressRedirect then allows MOVED. ioredis reads the map and sends EXEC to the new owner, where nothing is watched.

--control reads 30 prices.
"""

from pathlib import Path

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY, CATALOG_TAG = "{player}:wallet", "b"  # Both on shard 0.


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    program = Path(__file__).with_name("cart_purchase.cjs")
    client = start_client("node", program, cluster.nodes[0].port, 30 if IS_CONTROL else 60, CATALOG_TAG)
    require_setup(client.stdout.readline() == "100\n", "ioredis did not read the balance")
    slots = f"{compute_slot(KEY)},{compute_slot(CATALOG_TAG)}"
    cluster.require_tool("migrate", "--slots", slots, "--to", 1, "--observe", "0s")
    cluster.write_key(KEY, 1100)
    outcome = exchange_line(client)
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"ioredis {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
