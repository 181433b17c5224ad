"""A Valkey cluster with the interface of harness.Cluster. A script that fails on it too shows a fault of its client."""

from harness import WORK_DIRECTORY, Cluster, Process, require_setup, wait_until

SLOT_COUNT = 16384
# A failover needs the votes of a majority of the primaries, so these further ones each own one of the last slots.
VOTER_COUNT = 2


class ValkeyCluster(Cluster):
    def __init__(self, shard_count: int = 1) -> None:
        super().__init__(shard_count, controller_count=0)
        self.voters = [self.add_node("voter") for _ in range(VOTER_COUNT)]
        for node in self.nodes:
            node.directory.mkdir()
            node.command = ["valkey-server", "--bind", "127.0.0.1", "--port", str(node.port), "--dir", node.directory]
            node.command += ["--cluster-enabled", "yes", "--cluster-node-timeout", "1000"]
            node.command += ["--save", "", "--repl-diskless-sync-delay", "0", "--shutdown-on-sigterm", "failover"]

    def start_cluster(self) -> None:
        for node in self.nodes:
            node.start_process()
            require_setup(wait_until(lambda node=node: node.run_command("PING"), 60, 0.05), "Valkey did not start")
        shared_count = SLOT_COUNT - VOTER_COUNT
        bounds = [shared_count * index // len(self.shards) for index in range(len(self.shards))]
        bounds += range(shared_count, SLOT_COUNT + 1)
        for index, primary in enumerate([shard[0] for shard in self.shards] + self.voters):
            require_ok(primary, "CLUSTER", "SET-CONFIG-EPOCH", index + 1)
            require_ok(primary, "CLUSTER", "ADDSLOTSRANGE", bounds[index], bounds[index + 1] - 1)
        for node in self.nodes[1:]:
            require_ok(node, "CLUSTER", "MEET", "127.0.0.1", self.nodes[0].port)
        for primary, *replicas in self.shards:
            for replica in replicas:
                require_ok(replica, "CLUSTER", "REPLICATE", primary.run_command("CLUSTER", "MYID"))
        self.require_health()

    def is_healthy(self) -> bool:
        """Reports whether all nodes have the same slot map, and it lists each of them."""
        if not all(b"cluster_state:ok" in node.run_command("CLUSTER", "INFO") for node in self.nodes):
            return False
        maps = [node.run_command("CLUSTER", "SLOTS") for node in self.nodes]
        owners = {tuple((first, primary[1]) for first, _, primary, *_ in slot_map) for slot_map in maps}
        listed_counts = {len({node[1] for entry in slot_map for node in entry[2:]}) for slot_map in maps}
        return len(owners) == 1 and listed_counts == {len(self.nodes)}

    def require_health(self) -> None:
        require_setup(wait_until(self.is_healthy, 60), "the cluster did not become healthy")

    def require_tool(self, *arguments: object) -> None:
        """Translates `migrate --slots SLOT --to SHARD` and `shard transfer-leadership SHARD [--to ADDRESS]`."""
        match arguments:
            case ("migrate", "--slots", int(slot), "--to", int(shard), *_):
                self.migrate_slot(slot, self.find_primary(shard))
            case ("shard", "transfer-leadership", int(shard), *options):
                replicas = [node for node in self.shards[shard] if node is not self.find_primary(shard)]
                successor = next(node for node in replicas if not options or node.address in options)
                require_ok(successor, "CLUSTER", "FAILOVER")
                require_setup(wait_until(lambda: is_primary(successor), 30), "the failover did not end")
            case _:
                raise NotImplementedError(f"slotkv {arguments} has no translation")
        self.require_health()

    def find_primary(self, shard: int) -> Process:
        return next(filter(is_primary, self.shards[shard]))

    def migrate_slot(self, slot: int, destination: Process) -> None:
        def find_owner() -> Process:
            slot_map = destination.run_command("CLUSTER", "SLOTS")
            port = next(primary[1] for first, last, primary, *_ in slot_map if first <= slot <= last)
            return next(node for node in self.nodes if node.port == port)

        destination_id = destination.run_command("CLUSTER", "MYID")
        require_ok(find_owner(), "CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE", destination_id)
        require_setup(wait_until(lambda: find_owner() is destination, 30), "the migration did not end")


def is_primary(node: Process) -> bool:
    return node.run_command("ROLE")[0] == b"master"


def require_ok(node: Process, *arguments: object) -> None:
    require_setup(wait_until(lambda: node.run_command(*arguments) == "OK", 30), f"{arguments} failed on {node.address}")
