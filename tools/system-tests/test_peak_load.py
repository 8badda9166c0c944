"""Targets that need a whole idle machine of 32 cores. RATE_SCALE (default 1) multiplies the rates and the watchers."""

import json
import os
import unittest
import unittest.mock

from harness import BASE_PORT, SUNLOG, SystemTest, expect_failure, mark_slow, run_sunlog

RATE_SCALE = float(os.environ.get("RATE_SCALE", "1"))
WORKLOAD_DIRECTORY = SUNLOG.parent / "workloads"
MAX_WRITE_GAP_MS = 10_000
TARGET_WRITE_GAP_MS = 5_000
# Above the round trip to a leader in the farthest region of three.yaml.
MAX_RECOVERED_P99_MS = 400


@mark_slow
@unittest.skipUnless("PEAK_LOAD" in os.environ, "PEAK_LOAD is not set")
class PeakLoadTest(SystemTest):

    def run_workload(self, name, *options):
        """Returns the report. A wrong answer or a failed fault raises SetupError."""
        output_directory = self.directory / "bench"
        run_sunlog("bench", "--workload", WORKLOAD_DIRECTORY / name, "--out", output_directory, "--rate-scale",
                   RATE_SCALE, "--base-port", BASE_PORT, *options, timeout_s=800)
        return json.loads((output_directory / "report.json").read_text())

    def assert_writes_resume(self, max_gap_ms):
        report = self.run_workload("restart-at-peak.yaml")
        fault = report["faults"][0]
        downtime_ms = 1000 * (fault["end_s"] - fault["at_s"])
        gap_ms = max(region["longest_write_gap_ms"] for phase in report["phases"]
                     for region in phase["regions"].values())
        # With the client timeout of 15 s, an unknown outcome is a request that waited for longer still.
        self.assertTrue(gap_ms - downtime_ms <= max_gap_ms and report["unknown"] == 0,
                        f"a write gap of {gap_ms} ms, and {report['unknown']} unknown outcomes")

    def test_writes_resume_within_10_s_of_a_restart_of_all_replicas(self):
        self.assert_writes_resume(MAX_WRITE_GAP_MS)

    def test_writes_resume_within_5_s_of_a_restart_of_all_replicas(self):
        self.assert_writes_resume(TARGET_WRITE_GAP_MS)

    @expect_failure("HANG-374")
    def test_writes_resume_after_a_restart_of_all_replicas_on_18_cores(self):
        self.limit_cores(18)
        self.assert_writes_resume(MAX_WRITE_GAP_MS)

    @expect_failure("HANG-378")
    def test_overload_keeps_the_goodput_and_ends_within_3_s(self):
        """Not every run misses a target, so it makes three."""
        self.limit_cores(8)
        for run in range(3):
            directory = self.directory / f"overload-{run}"
            run_sunlog(directory, "--rate-scale", RATE_SCALE, program=SUNLOG.parent / "tools/overload.sh",
                       env=dict(os.environ, BASE_PORT=str(BASE_PORT)), timeout_s=400)
            self.assert_overload_meets_targets(json.loads((directory / "bench/report.json").read_text()))

    def assert_overload_meets_targets(self, report):
        rates = {phase["name"]: phase["achieved_rate"] for phase in report["phases"]}
        capacity = max(rate for name, rate in rates.items() if name.startswith("step-"))
        self.assertGreaterEqual(rates["overload"], 0.8 * capacity, "the goodput")
        p99s_ms = [second["all"]["p99_ms"] for second in report["seconds"]
                   if second["phase_index"] == len(report["phases"]) - 1]
        self.assertLess(max(p99s_ms[3:]), MAX_RECOVERED_P99_MS, f"each second's p99 after the overload: {p99s_ms}")

    def limit_cores(self, core_count):
        self.addCleanup(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, range(core_count))

    def test_100_000_watchers_cause_no_unknown_outcome(self):
        report = self.run_workload("watched-sale.yaml", "--gateways", 2, "--warm-up", 30,
                                   "--watchers", round(100_000 * RATE_SCALE))
        write_p99_ms = report["phases"][0]["regions"]["tokyo"]["settled_writes"]["p99_ms"]
        self.assertEqual(report["unknown"], 0, f"unknown outcomes, at a settled write p99 of {write_p99_ms} ms")

    def assert_small_heaps_keep_up(self, workload_name, generator_heap):
        options = {"SUNLOG_JAVA_OPTIONS": f"-Xms10g -Xmx{generator_heap}",
                   "SUNLOG_REPLICA_JAVA_OPTIONS": "-Xmx512m -XX:ActiveProcessorCount=4"}
        with unittest.mock.patch.dict(os.environ, options):
            workload = SUNLOG.parent / "tools/system-tests" / workload_name
            last_phase = self.run_workload(workload, "--warm-up", 10)["phases"][-1]
        self.assertGreaterEqual(last_phase["achieved_rate"], 0.8 * last_phase["offered_rate"])

    def test_small_heaps_recover_from_a_restart_at_450_000_operations_a_second(self):
        self.assert_small_heaps_keep_up("restart-on-small-heaps.yaml", "10g")

    @expect_failure("HANG-706")
    def test_small_heaps_keep_up_with_a_sale_that_outgrows_them(self):
        self.assert_small_heaps_keep_up("long-sale-on-small-heaps.yaml", "20g")
