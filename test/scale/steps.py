"""The steps of the main job. Every host runs each step at the same time, and does the part that its role has in it."""

import contextlib
import dataclasses
import gzip
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from job import BASE_PORT, LOST_ZONE, ZONES, Job, Json, Schedule, StepError, require_success, sleep_until
from sampling import Monitor, Sampler, evict_tables, list_process_ids

ROUTER_ADDRESS, ROUTER_HTTP_PORT, NODE_HTTP_PORT = "127.0.0.1:6400", 6401, BASE_PORT + 2000
SMALL_PLAYER_MIX = "purchase=1,get-inventory=1"
READY_TIMEOUT_SECONDS, PLAN_TIMEOUT_SECONDS, MAX_SAMPLE_COUNT = 180, 400, 6 * 3600
LOAD_ATTEMPT_COUNT, MAX_QUERY_COUNT = 3, 16
MAX_OUTPUT_BYTES, MAX_OUTPUT_SAMPLE_COUNT, MAX_LOG_LINE_COUNT, MAX_LOG_LINE_LENGTH = 150_000, 1500, 1024, 400
PROFILE_SECONDS = 10
ELECTION_SECONDS = 3
# The drain is planned, and then resumed, so long before the fault. The metrics are read at the second of these times.
PLANNING_LEAD_SECONDS, FAULT_LEAD_SECONDS = 8, 0.5
ACTIVE_PLAN_STATES = ("pending", "running", "paused")


def prepare_job(job: Job, binary: Path, bench_binary: Path) -> None:
    """Writes the job directory."""
    hosts, setting = job.servers + job.clients, job.setting
    if not job.servers or len(job.servers) % len(ZONES) != 0:
        raise StepError(f"there are {len(job.servers)} servers, expected a positive multiple of {len(ZONES)}")
    if repeated_hosts := [host for host, count in Counter(hosts).items() if count > 1]:
        raise StepError(f"the hosts {repeated_hosts} are listed more than once")
    job.directory.mkdir(parents=True)
    shutil.copy(binary, job.directory / "slotkv")
    shutil.copy(bench_binary, job.directory / "bench")
    job.write_description()
    tables: list[Json] = [
        {
            "shards": job.shard_count,
            "memory": setting.memory,
            "base_port": BASE_PORT,
            "listen_host": "0.0.0.0",
            "certificate_dir": "certs",
            "users_file": "users.toml",
            "plaintext_clients": not setting.tls,
            "node_args": shlex.split(setting.node_arguments),
        }
    ]
    for zone in ZONES:
        for index, host in enumerate(job.list_zone_hosts(zone)):
            tables.append(
                {
                    "hosts": [host],
                    "zone": zone,
                    "nodes": setting.nodes_per_machine,
                    "routers": 0,
                    "controller": index == 0,
                }
            )
    texts = ["".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items()) for table in tables]
    (job.directory / "cluster.toml").write_text("[[machines]]\n".join(texts))
    require_success(
        job.run_program("slotkv", "certs", "--dir", "certs", "--hosts", ",".join([*job.servers, "127.0.0.1"]))
    )
    user_flags = ["--role", "operator", "--users-file", "users.toml", "--password-file", "password"]
    require_success(job.run_program("slotkv", "users", "set", "default", *user_flags))


def wait_until(condition: Callable[[], object], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.5)
    return True


class Host:
    """A server runs nodes, and a client runs a router and the load generator. The first client is also the operator."""

    def __init__(self, job: Job, name: str, work_directory: Path, cpus: list[int], server_wrapper: str = "") -> None:
        if name not in job.servers + job.clients:
            raise StepError(f"host {name} is neither a server nor a client in {job.directory}/job.json")
        self.job, self.name, self.work_directory, self.cpus = job, name, work_directory.resolve(), cpus
        self.is_server, self.is_operator = name in job.servers, name == job.clients[0]
        self.pinning = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
        self.server_wrapper = shlex.split(server_wrapper)
        self.work_directory.mkdir(parents=True, exist_ok=True)

    def create_monitor(self) -> Monitor:
        node_ports = [NODE_HTTP_PORT + index for index in range(self.job.setting.nodes_per_machine)]
        return Monitor(self.job, node_ports if self.is_server else [ROUTER_HTTP_PORT])

    def store_result(self, name: str, result: Json) -> None:
        (self.work_directory / f"{name}.json").write_text(json.dumps(result))

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        """Starts a process that outlives the step, with its output in NAME.out and NAME.log."""
        path = self.work_directory / name
        with open(f"{path}.out", "wb") as output, open(f"{path}.log", "ab") as log:
            process = subprocess.Popen(
                command,
                cwd=self.job.directory,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=log,
                start_new_session=True,
            )
        Path(f"{path}.pid").write_text(str(process.pid))
        return process

    def signal_processes(self, signal_number: int, *kinds: str) -> None:
        for name, process_id in list_process_ids(self.work_directory).items():
            # A pid file may be left from a process whose ID another one has by now.
            with contextlib.suppress(OSError):
                if (
                    name.startswith(kinds)
                    and str(self.job.directory) in Path(f"/proc/{process_id}/cmdline").read_text()
                ):
                    os.kill(process_id, signal_number)

    def start_nodes(self) -> None:
        command = [*self.pinning, *self.server_wrapper, f"{self.job.directory}/slotkv", "cluster", "up", "--detach"]
        command += ["--topology", "cluster.toml", "--machine", self.name, "--dir", f"{self.work_directory}/cluster"]
        if self.start_process("launcher", command + self.job.list_credentials()).wait() != 0:
            raise StepError("slotkv cluster up failed: " + (self.work_directory / "launcher.log").read_text()[-1000:])

    def start_router(self) -> None:
        def is_ready(seeds: str) -> bool:
            status = self.job.query_cluster("status", seeds=seeds)
            return bool(status and status["is_ready"] and not status.get("is_direct"))

        if not wait_until(lambda: is_ready(self.job.format_seeds()), READY_TIMEOUT_SECONDS):
            raise StepError(f"the cluster is not ready after {READY_TIMEOUT_SECONDS} s")
        command = [*self.pinning, f"{self.job.directory}/slotkv", "router", "--seed", self.job.format_seeds()]
        command += [
            "--listen",
            ROUTER_ADDRESS,
            "--http-listen",
            f"127.0.0.1:{ROUTER_HTTP_PORT}",
            *self.job.list_credentials(),
        ]
        command += ["--tls-dir", "certs/hosts/127.0.0.1"] if self.job.setting.tls else []
        router = self.start_process("router", command + shlex.split(self.job.setting.router_arguments))
        if (
            not wait_until(lambda: router.poll() is not None or is_ready(ROUTER_ADDRESS), READY_TIMEOUT_SECONDS)
            or router.returncode
        ):
            raise StepError("the router does not serve: " + (self.work_directory / "router.log").read_text()[-1000:])

    def start_host(self, sampler_command: list[str]) -> None:
        self.signal_processes(signal.SIGKILL, "sampler")
        self.start_process("sampler", sampler_command)
        start_time = time.time()
        if self.is_server:
            self.start_nodes()
        else:
            self.start_router()
        self.store_result("start", {"start_time": start_time, "end_time": time.time()})

    def sample_host(self) -> None:
        sampler = Sampler(self.work_directory, self.cpus)
        for _ in range(MAX_SAMPLE_COUNT):
            print(json.dumps(sampler.take_sample(), separators=(",", ":")), flush=True)
            if self.job.setting.evict:
                evict_tables(self.work_directory)
            time.sleep(1 - time.time() % 1)

    def run_bench(self, seeds: str, hot_seconds: int, *flags: str) -> Json:
        """Returns the report, or the error if there is none."""
        job, setting = self.job, self.job.setting
        command = [*self.pinning, f"{job.directory}/bench", "bench", "--seed", seeds, *job.list_credentials(), "--json"]
        command += [
            f"--clients={len(job.clients)}",
            f"--client-index={job.clients.index(self.name)}",
            "--slots=0-16383",
        ]
        command += [f"--players={setting.players_per_shard * job.shard_count}", f"--random-seed={setting.random_seed}"]
        command += (
            ["--workload=full-size", "--reuse"] if setting.players == "full-size" else [f"--mix={SMALL_PLAYER_MIX}"]
        )
        command += [f"--hot-slots={setting.hot_slots}", f"--hot-duration={hot_seconds}s"] if setting.hot_slots else []
        self.start_process("bench", [*command, "--load-rate=0", "--warmup=0s", "--tolerate-faults", *flags]).wait()
        if report := (self.work_directory / "bench.out").read_text():
            return {"report": json.loads(report)}
        return {"error": (self.work_directory / "bench.log").read_text()[-500:]}

    def move_controller_leader(self) -> None:
        """Pauses this host's controller whenever it leads, until the controller of LOST_ZONE does."""
        own_zone = next((zone for zone in ZONES if self.job.list_zone_hosts(zone)[0] == self.name), None)

        def has_leader_in_lost_zone() -> bool:
            leader_zone = (self.observe_cluster(0) or {}).get("controller_zone")
            if leader_zone == own_zone:
                self.signal_processes(signal.SIGSTOP, "controller")
                time.sleep(ELECTION_SECONDS)
                self.signal_processes(signal.SIGCONT, "controller")
            return leader_zone == LOST_ZONE

        if own_zone not in (None, LOST_ZONE) and not wait_until(has_leader_in_lost_zone, READY_TIMEOUT_SECONDS):
            raise StepError(f"the controllers have no leader in zone {LOST_ZONE} after {READY_TIMEOUT_SECONDS} s")

    def load_players(self, uses_router: bool, bench_arguments: str) -> None:
        """Each attempt resumes the previous one."""
        if self.is_server:
            self.move_controller_leader()
            return
        seeds, start_time = ROUTER_ADDRESS if uses_router else self.job.format_seeds(), time.time()
        errors: list[str] = []
        for _ in range(LOAD_ATTEMPT_COUNT):
            result = self.run_bench(
                seeds, 0, "--duration=0s", "--rate=1000", "--skip-read-back", *shlex.split(bench_arguments)
            )
            if "report" in result:
                times = {"start_time": start_time, "end_time": time.time()}
                self.store_result("load", {**times, "bytes": result["report"]["loaded_bytes"], "errors": errors})
                return
            errors.append(result["error"])
        raise StepError(f"the load failed {LOAD_ATTEMPT_COUNT} times: {errors[-1]}")

    def send_traffic(self, schedule: Schedule, start_time: int) -> Json:
        flags = [
            "--client=go-redis",
            f"--rate={schedule.rate}",
            f"--start-at={start_time}",
            f"--duration={schedule.hot_offset}s",
        ]
        flags += [f"--connections={schedule.pool_size}"] if schedule.pool_size else []
        return self.run_bench(ROUTER_ADDRESS, schedule.hot_seconds, *flags, *shlex.split(schedule.bench_arguments))

    def inject_fault(self, schedule: Schedule, start_time: int) -> Json:
        """A partition is not made here, but by the network's operator."""
        sleep_until(start_time + schedule.fault_offset)
        self.signal_processes(signal.SIGSTOP if schedule.fault == "pause" else signal.SIGKILL, "node", "controller")
        sleep_until(start_time + schedule.return_offset)
        if schedule.fault == "pause":
            self.signal_processes(signal.SIGCONT, "node", "controller")
        else:
            self.start_nodes()
        return {}

    def drain_shards(self, schedule: Schedule, start_time: int) -> Json:
        """Drains the last shards that have slots, so that the run can be repeated."""
        shards = json.loads(require_success(self.job.run_tool("status", "--json")))["shards"]
        shard_ids = [shard["id"] for shard in shards if shard["slot_count"] and not shard["is_draining"]]
        for shard_id in shard_ids if schedule.import_limit else []:
            require_success(
                self.job.run_tool("import-limit", "--shard", shard_id, "--bytes-per-second", schedule.import_limit)
            )
        drain_count = schedule.drain_count if schedule.drain_count > 0 else max(1, len(shards) // 12)
        # Planning takes seconds on a busy controller, and a small plan ends within one, so the plan is paused.
        sleep_until(start_time + max(0, schedule.fault_offset - PLANNING_LEAD_SECONDS))
        # The controllers refuse these commands while they or a shard have no leader.
        command = ["shard", "drain", *shard_ids[-drain_count:], "--detach"]
        if not wait_until(lambda: self.job.run_tool(*command).returncode == 0, schedule.outage_seconds):
            require_success(self.job.run_tool(*command))
        self.job.run_tool("rebalance", "pause")
        sleep_until(start_time + schedule.fault_offset - FAULT_LEAD_SECONDS)
        if not wait_until(self.resume_plan, schedule.outage_seconds):
            raise StepError(f"the plan could not be resumed within {schedule.outage_seconds} s")
        return {"drained_shards": shard_ids[-drain_count:], "resume_time": time.time()}

    def resume_plan(self) -> bool:
        """A plan may have ended before or during its pause."""
        if self.job.run_tool("rebalance", "resume").returncode == 0:
            return True
        plan = self.job.query_cluster("rebalance", "status")
        return bool(plan and plan["state"] != "paused")

    def observe_cluster(self, start_time: int) -> Json | None:
        if not (status := self.job.query_cluster("status")):
            return None
        leaders = Counter(shard["leader"].rpartition(":")[0] for shard in status["shards"] if shard["is_serving"])
        controller_zones = [
            controller.get("zone") for controller in status["controllers"] or [] if controller["is_leader"]
        ]
        return {
            "offset": round(time.time() - start_time, 1),
            "leaders": [leaders[host] for host in self.job.servers],
            "migrations": status["active_migration_count"],
            "controller_zone": next(iter(controller_zones), None),
        }

    def watch_cluster(self, schedule: Schedule, start_time: int) -> Json:
        """Asks the controllers each second. A query that waits for a lost zone does not delay the next one."""
        with ThreadPoolExecutor(MAX_QUERY_COUNT) as pool:
            futures = []
            for offset in range(schedule.end_offset):
                sleep_until(start_time + offset + 0.25)
                futures.append(pool.submit(self.observe_cluster, start_time))
        return {"observations": [observation for future in futures if (observation := future.result())]}

    def record_metrics(self, schedule: Schedule, start_time: int) -> Json:
        """Reads the metrics at the start of each phase, and at the end."""
        monitor, readings = self.create_monitor(), []
        for offset in [0, *(end for _, _, end in schedule.list_phases())]:
            sleep_until(start_time + offset - FAULT_LEAD_SECONDS)
            readings.append(monitor.read_metrics())
        return {"metrics": readings}

    def run_schedule(self, name: str, schedule: Schedule, start_time: int) -> None:
        if start_time < time.time():
            raise StepError(f"--start-at is {start_time}, which is {time.time() - start_time:.0f} s in the past")
        if schedule.hot_seconds and not self.job.setting.hot_slots:
            raise StepError("--hot-seconds needs a job that was prepared with --hot-slots")
        tasks = {
            self.record_metrics: True,
            self.send_traffic: not self.is_server,
            self.inject_fault: self.name in self.job.list_zone_hosts(LOST_ZONE) and schedule.fault in ("pause", "kill"),
            self.drain_shards: self.is_operator and schedule.drain_count != 0,
            self.watch_cluster: self.is_operator,
        }
        result: Json = {"start_time": start_time, "schedule": dataclasses.asdict(schedule)}
        with ThreadPoolExecutor(len(tasks)) as pool:
            for future in [pool.submit(task, schedule, start_time) for task, is_due in tasks.items() if is_due]:
                result |= {"error": str(future.exception())} if future.exception() else future.result()
        self.store_result(f"run-{name}", result)
        if "error" in result:
            raise StepError(result["error"])

    def verify_cluster(self, name: str) -> None:
        """Waits for the end of the plan, and compares the replicas."""
        if not self.is_operator:
            return
        result = json.loads((self.work_directory / f"run-{name}.json").read_text())
        if "drained_shards" in result:

            def has_plan_ended() -> bool:
                result["plan"] = self.job.query_cluster("rebalance", "status") or result.get("plan")
                return bool(result["plan"] and result["plan"]["state"] not in ACTIVE_PLAN_STATES)

            wait_until(has_plan_ended, PLAN_TIMEOUT_SECONDS)
        for move in (result.get("plan") or {}).get("moves", []):
            del move["slots"]
        result["migrations"] = [
            {key: migration[key] for key in ("id", "state", "created_at", "updated_at")}
            | {"pause_micros": migration["progress"]["pause_micros"]}
            for migration in self.job.query_cluster("migrations") or []
        ]
        status = self.job.query_cluster("status") or {"shards": [], "warnings": ["slotkv status failed"]}
        result["replicas"] = {
            shard["id"]: [replica["client_address"] for replica in shard["replicas"]] for shard in status["shards"]
        }
        result["warnings"] = (status["warnings"] or [])[:10]
        start_time, verification = time.time(), self.job.run_tool("verify")
        output = (verification.stdout + verification.stderr)[-1000:]
        result["verify"] = {"exit_code": verification.returncode, "output": output, "seconds": time.time() - start_time}
        self.store_result(f"run-{name}", result)

    def profile_process(self, output_directory: Path) -> None:
        """Writes a CPU profile of the first node, or of the router."""
        monitor = self.create_monitor()
        profile = monitor.fetch_path(
            monitor.ports[0], f"/debug/pprof/profile?seconds={PROFILE_SECONDS}", 3 * PROFILE_SECONDS
        )
        (output_directory / f"{self.name}.pprof").write_bytes(profile)

    def collect_output(self, name: str, output_directory: Path) -> None:
        """Writes one file, with as many of the latest log lines as MAX_OUTPUT_BYTES allows."""
        sample_lines = (self.work_directory / "sampler.out").read_text().split("\n")[:-1]
        output: Json = {
            "host": self.name,
            "samples": [json.loads(line) for line in sample_lines[-MAX_OUTPUT_SAMPLE_COUNT:]],
        }
        for key, path in (("start", "start.json"), ("load", "load.json"), ("run", f"run-{name}.json")):
            with contextlib.suppress(FileNotFoundError):
                output[key] = json.loads((self.work_directory / path).read_text())
        log_paths = [*self.work_directory.glob("*.log"), *self.work_directory.glob("cluster/*.log")]
        logs = {path.stem: path.read_text(errors="replace").splitlines()[-MAX_LOG_LINE_COUNT:] for path in log_paths}
        line_count = MAX_LOG_LINE_COUNT
        while True:
            output["logs"] = {
                stem: [line[:MAX_LOG_LINE_LENGTH] for line in lines[-line_count:]] for stem, lines in logs.items()
            }
            content = gzip.compress(json.dumps(output, separators=(",", ":")).encode())
            if len(content) <= MAX_OUTPUT_BYTES or (line_count := line_count // 2) == 0:
                break
        output_directory.mkdir(parents=True, exist_ok=True)
        (output_directory / f"{self.name}.json.gz").write_bytes(content)
        if len(content) > MAX_OUTPUT_BYTES:
            print(f"warning: the output has {len(content)} bytes even without logs", file=sys.stderr)

    def stop_host(self) -> None:
        """Kills all processes, and keeps the data."""
        self.signal_processes(signal.SIGKILL, "sampler", "launcher", "bench", "router", "node", "controller")
