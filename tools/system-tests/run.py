#!/usr/bin/env python3
"""Runs the system tests in parallel, each in a process of its own and on its own ports."""

import argparse
import concurrent.futures
import os
import queue
import subprocess
import sys
import time
import unittest
from pathlib import Path

sys.dont_write_bytecode = True
import harness

DIRECTORY = Path(__file__).resolve().parent
TEST_TIMEOUT_S = 900


def list_tests(suite):
    for item in suite:
        yield from list_tests(item) if isinstance(item, unittest.TestSuite) else [item]


def is_slow(test):
    method = getattr(test, test.id().rsplit(".", 1)[1])
    return hasattr(test, "is_slow") or hasattr(method, "is_slow")


def run_test(test_id, base_ports):
    """Prints the test's result, and returns whether it succeeded."""
    base_port = base_ports.get()
    start_time = time.monotonic()
    with subprocess.Popen([sys.executable, "-B", "-m", "unittest", test_id], cwd=DIRECTORY,
                          env=dict(os.environ, BASE_PORT=str(base_port)), encoding="utf-8",
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        try:
            output = process.communicate(timeout=TEST_TIMEOUT_S)[0]
        except subprocess.TimeoutExpired:
            process.terminate()
            output = process.communicate()[0]
    base_ports.put(base_port)
    if process.returncode == 0:
        verdict, output = next(line for line in output.splitlines() if line.startswith("OK")), ""
    else:
        verdict = "FAILED"
    print(f"{output}{time.monotonic() - start_time:6.1f} s  {test_id}: {verdict}", flush=True)
    return process.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", help="run only the tests whose id contains one of these")
    parser.add_argument("--quick", action="store_true", help="omit the tests that are marked as slow")
    parser.add_argument("--jobs", type=int, default=max(1, min(10, len(os.sched_getaffinity(0)) // 3)),
                        help="tests at a time; default: one for each 3 cores, up to 10")
    arguments = parser.parse_args()
    loader = unittest.TestLoader()
    suite = loader.discover(str(DIRECTORY))
    if loader.errors:
        sys.exit("\n".join(loader.errors))
    test_ids = [test.id() for test in list_tests(suite)
                if any(pattern in test.id() for pattern in arguments.patterns or [""])
                and not (arguments.quick and is_slow(test))]
    if not test_ids:
        parser.error(f"no test matches {arguments.patterns}")
    harness.prepare_program(harness.SUNLOG)
    base_ports = queue.SimpleQueue()
    for index in range(arguments.jobs):
        base_ports.put(harness.BASE_PORT + index * harness.PORTS_PER_TEST)
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda test_id: run_test(test_id, base_ports), test_ids))
    print(f"{results.count(False)} of {len(results)} tests failed in {time.monotonic() - start_time:.0f} s")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
