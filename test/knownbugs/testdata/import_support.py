"""Code that the scripts on live imports share."""

import subprocess

from harness import BINARY_DIRECTORY, WORK_DIRECTORY, Cluster, require_setup, wait_until

SOURCE_PORT = 25000
SOURCE_OPTIONS = ("--repl-diskless-sync-delay", 0)
IMPORT_DIRECTORY = WORK_DIRECTORY / "import"
IMPORT_LOG_PATH = WORK_DIRECTORY / "import.log"
IMPORT_ARGUMENTS = ("import", "live", "--source", f"127.0.0.1:{SOURCE_PORT}", "--dir", IMPORT_DIRECTORY)
IMPORT_ARGUMENTS += ("--follow-primary",)


def start_importer(cluster: Cluster, *flags: str) -> subprocess.Popen:
    with IMPORT_LOG_PATH.open("wb") as log_file:
        arguments = [BINARY_DIRECTORY / "slotkv", *IMPORT_ARGUMENTS, *flags, "--seed", cluster.nodes[0].address]
        return subprocess.Popen(arguments, stdout=log_file, stderr=log_file)


def wait_until_following() -> None:
    require_setup(wait_until(lambda: "following" in IMPORT_LOG_PATH.read_text(), 120), "the importer does not follow")


def stop_importer(importer: subprocess.Popen) -> None:
    importer.terminate()
    importer.wait(60)
