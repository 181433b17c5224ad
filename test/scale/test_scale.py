"""Runs a tiny uneven model, and checks that the summary notices each change to its outputs. Needs SLOTKV_BINARY."""

import copy
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path

from job import Job, Json, Setting, expand_hosts
from steps import prepare_job
from summary import EXIT_BAD_OPERATIONS, EXIT_CLEAN, EXIT_INVALID, Hardware, Summary, read_outputs
from uneven_model import SEARCH_PRECISION, search_clean_rate

SERVERS, CLIENT, RATE, SECONDS = expand_hosts("10.0.{1..3}.1"), "10.0.9.1", 200, 9
MODEL_FLAGS = f"""--machines-per-zone=1 --clients=1 --nodes-per-machine=2 --players=full-size --players-per-shard=6
    --rate={RATE} --slowness=none --warmup-seconds=3 --steady-seconds=1 --outage-seconds=3 --return-seconds=2""".split()


class ModelTest(unittest.TestCase):
    job: Job
    outputs: dict[str, Json]
    result: subprocess.CompletedProcess[str]

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        binary = Path(os.environ["SLOTKV_BINARY"])
        command = [sys.executable, "-B", str(Path(__file__).with_name("uneven_model.py")), *MODEL_FLAGS]
        command += [f"--binary={binary}", f"--output-directory={directory}/output"]
        cls.result = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
        if cls.result.returncode not in (EXIT_CLEAN, EXIT_BAD_OPERATIONS):
            raise AssertionError(
                f"the model exited with {cls.result.returncode}: {cls.result.stdout}{cls.result.stderr}"
            )
        cls.outputs = read_outputs(directory / "output")
        cls.job = Job(directory / "job", SERVERS, [CLIENT], dataclasses.replace(Setting(), nodes_per_machine=2))
        prepare_job(cls.job, binary, binary)

    def summarize_outputs(self, change: Callable[[Json], object] = lambda _: None) -> Summary:
        outputs = copy.deepcopy(self.outputs)
        change(outputs)
        return Summary(self.job, outputs, Hardware())

    def test_every_operation_is_counted(self) -> None:
        figures = self.summarize_outputs().get_figures()
        self.assertEqual(figures["defects"], [])
        self.assertEqual(list(figures["phases"]), ["warm-up", "steady", "outage", "return"])
        operation_count = sum(phase["count"] + phase["failed"] for phase in figures["phases"].values())
        self.assertGreater(operation_count, 0.9 * RATE * SECONDS)
        self.assertEqual(self.result.returncode, EXIT_BAD_OPERATIONS if figures["bad_operations"] else EXIT_CLEAN)

    def test_the_lost_zone_is_paused(self) -> None:
        start_time = self.outputs[CLIENT]["run"]["start_time"]
        samples = [each for each in self.outputs[SERVERS[0]]["samples"] if 4.5 < each["time"] - start_time < 6.9]
        self.assertLessEqual(len({each["processes"]["node"] for each in samples}), 1)
        self.assertGreater(len(samples), 1)

    def test_failures_count_in_their_phase_and_starved_clients_apart(self) -> None:
        def add_failures(outputs: Json) -> None:
            run = outputs[CLIENT]["run"]
            point = run["report"]["timeline"][-1] | {"unix_ms": 1000 * (run["start_time"] + 5), "histogram": ""}
            run["report"]["timeline"].append(point | {"failed": 7, "slow": 2})
            run["report"]["failed_operations"] += 7
            run["report"]["slow_operations"] += 2

        def starve_client(outputs: Json) -> None:
            add_failures(outputs)
            for sample in outputs[CLIENT]["samples"]:
                sample["cpu"][-1] = sum(sample["cpu"])

        before, summary = self.summarize_outputs().get_figures(), self.summarize_outputs(add_failures)
        after = summary.get_figures()
        self.assertEqual(summary.get_exit_code(), EXIT_BAD_OPERATIONS)
        self.assertEqual(after["bad_operations"], before["bad_operations"] + 9)
        for name, phase in before["phases"].items():
            added_counts = [after["phases"][name][key] - phase[key] for key in ("failed", "slow")]
            self.assertEqual(added_counts, [7, 2] if name == "outage" else [0, 0], name)
        starved = self.summarize_outputs(starve_client).get_figures()
        self.assertEqual(starved["bad_operations"], after["bad_operations"])
        self.assertEqual(starved["bad_operations_at_healthy_clients"], 0)

    def test_wrong_answers_and_incomplete_runs_are_defects(self) -> None:
        def change_run(**changes: object) -> Callable[[Json], object]:
            return lambda outputs: outputs[CLIENT]["run"].update(changes)

        def change_report(**changes: object) -> Callable[[Json], object]:
            return lambda outputs: outputs[CLIENT]["run"]["report"].update(changes)

        run = self.outputs[CLIENT]["run"]
        changes: dict[str, Callable[[Json], object]] = {
            "stale read": change_report(wrong_answers=1, wrong_answer_examples=["stale read"]),
            "verified 0 of": change_report(read_back={"records": 0, "seconds": 1}),
            "after the warm-up": change_report(timeline=run["report"]["timeline"][5:]),
            "replicas differ": change_run(verify={"exit_code": 1, "output": "replicas differ"}),
            "the plan is failed": change_run(plan=run["plan"] | {"state": "failed"}),
            "verify has not run": lambda outputs: outputs[CLIENT]["run"].pop("verify"),
            "has no output": lambda outputs: outputs.pop(SERVERS[1]),
        }
        for expected_text, change in changes.items():
            with self.subTest(expected_text):
                summary = self.summarize_outputs(change)
                self.assertEqual(summary.get_exit_code(), EXIT_INVALID)
                self.assertIn(expected_text, json.dumps(summary.get_figures()["defects"]))
                self.assertIn(expected_text, summary.format_report())


class SearchTest(unittest.TestCase):
    def test_search_brackets_the_capacity(self) -> None:
        for capacity in (15_000, 47_999, 48_000, 150_000):
            clean_rate, bad_rate = search_clean_rate(48_000, capacity.__ge__)
            assert bad_rate is not None
            self.assertTrue(clean_rate <= capacity < bad_rate <= clean_rate * SEARCH_PRECISION, (clean_rate, bad_rate))

    def test_search_ends_without_a_clean_or_a_bad_rate(self) -> None:
        self.assertEqual(search_clean_rate(1000, lambda _: False)[0], 0)
        self.assertIsNone(search_clean_rate(1000, lambda _: True)[1])
