"""Through a router, a later command takes the element of a client that is blocked on several slots.

Cause: the nodes only probe for such a pop, and the router sends it a round trip after the push.
journal/blocked-order-across-processes.md shows that no node can pop for it.

--control blocks on one slot.
"""

from harness import IS_CONTROL, ROUTER_PORT, Connection, encode_command, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    consumer, producer = Connection(ROUTER_PORT), Connection(ROUTER_PORT)
    consumer.socket.sendall(encode_command("BLPOP", "{a}queue", "{a}other" if IS_CONTROL else "{b}other", 0))
    require_setup(
        wait_until(lambda: b"blocked_clients:1" in producer.run_command("INFO", "clients"), 30), "BLPOP did not block"
    )
    element = producer.run_pipeline([("RPUSH", "{a}queue", "order"), ("LPOP", "{a}queue")])[1]
    return [] if element is None else [f"LPOP took {element!r} from the blocked client"]


run_reproduction(reproduce, controller_count=1)
