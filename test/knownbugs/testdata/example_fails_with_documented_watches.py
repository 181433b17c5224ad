"""The sale of examples/purchase never commits under the required watches that docs/clients.md sets up.

Promise: docs/clients.md points to the example for ONCE transactions, and its next section requires watches on the
same cluster. The example "buys or sells an item for a player, exactly once however often the request is retried".
Trigger: the settings command of docs/clients.md. The control uses the one in the example's own comment.
Cause: SellItem in examples/purchase/sale.go writes the wallet but watches only the inventory, so each EXEC returns
null. retryOrder in purchase.go then reports an unknown outcome after 10 s.
"""

import re
import subprocess
from pathlib import Path

from harness import IS_CONTROL, ROUTER_PORT, WORK_DIRECTORY, Connection, require_setup, run_reproduction


def reproduce(cluster):
    source_directory = Path(__file__).resolve().parents[3]
    example_path = WORK_DIRECTORY / "purchase"
    subprocess.run(["go", "build", "-o", example_path, "./examples/purchase"], cwd=source_directory, check=True)
    page = (source_directory / ("examples/purchase/main.go" if IS_CONTROL else "docs/clients.md")).read_text()
    patterns = require_setup(re.findall(r"--require-watch '([^']+)'", page), "the page requires no watch")
    cluster.start_cluster()
    cluster.start_router()
    cluster.require_tool("settings", *[f"--require-watch={pattern}" for pattern in patterns])
    Connection(ROUTER_PORT).run_command("SET", "{42}:wallet", 100)
    command = [example_path, "-router", f"127.0.0.1:{ROUTER_PORT}"]
    subprocess.run([*command, "-order", "a1"], check=True)
    sale = subprocess.run([*command, "-order", "a2", "-sell"], capture_output=True, text=True)
    return [f"with {patterns}, the sale failed: {sale.stderr.strip()}"] if sale.returncode else []


run_reproduction(reproduce, controller_count=1)
