"""A SCAN of one hash tag that starts on the former owner of the tag's slot returns no key and no error.

Trigger: go-redis, which the script imitates, routes SCAN MATCH {tag}* by a slot map that predates the migration.

Cause: its ForEachMaster sends the same request to every shard. MOVED would fail that, and forwarding duplicates keys.

--control migrates another slot.
"""

from harness import IS_CONTROL, Connection, compute_slot, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    # Shard 0 has the tag "b".
    cluster.write_key("{b}:item", 1)
    connection = Connection(cluster.require_leader("b").port)
    connection.run_command("CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.26)")
    cluster.require_tool("migrate", "--slots", compute_slot("c" if IS_CONTROL else "b"), "--to", 1, "--observe", "0s")
    is_empty = connection.run_command("SCAN", 0, "MATCH", "{b}:*") == [b"0", []]
    return ["the scan ended without the tag's key and without an error"] if is_empty else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
