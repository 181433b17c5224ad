"""Code that the scripts on outdated requirements of a watch share."""

from harness import Cluster, Connection, require_setup, wait_until


def check_required_watch(cluster: Cluster, key: str) -> list[str]:
    """Returns a violation if a transaction can write key without WATCH."""

    def run_transaction() -> str | None:
        reply = Connection(cluster.require_leader(key).port).run_pipeline([["MULTI"], ["SET", key, 0], ["EXEC"]])[-1]
        return {"None": "refused", "['OK']": "committed"}.get(str(reply))

    outcome = require_setup(wait_until(run_transaction, 60), "EXEC returned only errors")
    return [f"a transaction without WATCH wrote {key}"] if outcome == "committed" else []
