"""`ok-to-stop` exits before --timeout if its seed is stopped during a call, although the other seeds run.

Trigger: while it waits for another script's reservation, that script restarts its machine, which has the first seed
and the controllers' leader. The leader is paused first so that the call is certain to be in progress; SIGTERM has
shown it too.

Cause: the seed replies "no leader answered: context canceled". internal/cli/ok_to_stop.go, waitForVerdict, takes
every refusal as final, also one with transport.NoLeaderText.

With --control, the node of that machine is the last seed.
"""

import concurrent.futures
import signal
import time

from harness import IS_CONTROL, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    address = next(
        controller["address"] for controller in cluster.get_status()["controllers"] if controller.get("is_leader")
    )
    controller = next(process for process in cluster.controllers if process.address == address)
    # A follower stops at once, whereas a leader first hands over.
    leader = cluster.require_leader()
    node, *others = sorted(cluster.nodes, key=lambda node: node is leader)
    time.sleep(4)
    cluster.require_tool("ok-to-stop", node.address, "--reserve", "5m")
    seed = ",".join(process.address for process in (others + [node] if IS_CONTROL else [node] + others))
    call = concurrent.futures.ThreadPoolExecutor().submit(
        cluster.run_tool, "ok-to-stop", others[0].address, "--reserve", "5m", "--timeout", "90s", seed=seed
    )
    time.sleep(2)
    controller.send_signal(signal.SIGSTOP)
    time.sleep(0.55)
    node.stop_process(signal.SIGTERM)
    controller.stop_process(signal.SIGKILL)
    controller.start_process()
    node.start_process()
    exit_code, output = call.result()
    return [f"ok-to-stop exited with {exit_code}: {output.splitlines()[-1]}"] if exit_code != 0 else []


if __name__ == "__main__":
    run_reproduction(reproduce)
