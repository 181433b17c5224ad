"""Over 128 blocked clients that wake at once get other elements than in Valkey.

Trigger: one transaction fills the two lists of each of 100 groups of three blocked clients, all on one hash tag.

Cause: woken clients do not yield to those of earlier pushes if their slot has over 128, as that search is quadratic.

--control uses one group.
"""

from harness import IS_CONTROL, Connection, encode_command, run_reproduction, start_valkey, wait_until

GROUP_COUNT, ROUND_COUNT = 1 if IS_CONTROL else 100, 5


def collect_replies(port):
    """Returns the reply of each blocked client, or None if a request fails, as it does during an election."""
    pusher, clients, pushes = Connection(port), [], []

    def are_all_blocked():
        return b"blocked_clients:%d\r" % len(clients) in pusher.run_command("INFO", "clients")

    for index in range(GROUP_COUNT):
        first_key, second_key = f"{{tag}}first{index}", f"{{tag}}second{index}"
        pushes += [("RPUSH", first_key, 1), ("RPUSH", second_key, 2, 3)]
        for keys in ([second_key], [second_key, first_key], [first_key]):
            clients.append(Connection(port))
            clients[-1].socket.sendall(encode_command("BLPOP", *keys, 40))
            if not wait_until(are_all_blocked, 10, interval_seconds=0.001):
                return None
    pusher.run_pipeline([["MULTI"], *pushes, ["EXEC"]])
    replies = [client.read_reply() for client in clients]
    return replies if all(isinstance(reply, list) for reply in replies) else None


def reproduce(cluster):
    cluster.start_cluster()
    start_valkey(25000)
    expected = collect_replies(25000)
    for _ in range(ROUND_COUNT):
        actual = collect_replies(cluster.require_leader().port)
        if not expected or not actual:
            print("a request failed, so the replies are not compared")
            break
        if difference_count := sum(left != right for left, right in zip(expected, actual, strict=True)):
            return [f"{difference_count} of {len(actual)} clients got another element than in Valkey"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
