"""A transaction that has lost its watch of a required key commits if it writes only other keys.

Trigger: the connection is replaced between WATCH and MULTI, as some libraries do, and the watched key changes.

Cause: the new connection sends exactly what a client without any WATCH sends.

--control also requires a watch of the written key.
"""

from harness import IS_CONTROL, Connection, run_reproduction

WATCHED_KEY, WRITTEN_KEY = "{a}:wallet", "{a}:order"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.require_tool("settings", "--require-watch", "{a}:*" if IS_CONTROL else WATCHED_KEY)
    cluster.write_key(WATCHED_KEY, "100")
    port = cluster.require_leader(WATCHED_KEY).port
    connection = Connection(port)
    connection.run_pipeline([["WATCH", WATCHED_KEY, WRITTEN_KEY], ["GET", WATCHED_KEY]])
    connection.close()
    cluster.write_key(WATCHED_KEY, "0")
    reply = Connection(port).run_pipeline([["MULTI"], ["SET", WRITTEN_KEY, "paid"], ["EXEC"]])[-1]
    return [] if reply is None else [f"EXEC returned {reply} although the watched key had changed"]


if __name__ == "__main__":
    run_reproduction(reproduce)
