#!/usr/bin/env python3
"""Runs EvictionLoad under random faults (O1 to O3). Variables: SEED, DURATION_S. The control injects no fault.

With SUNLOG_REPLICA_JAVA_OPTIONS=-Xmx1g the cluster keeps about 160,000 client ids.
"""
import os
import random
import time

from harness import IS_CONTROL, require_condition, run_scenario


def run_load(environment):
    environment.compile_java("EvictionLoad")
    cluster = environment.start_cluster()
    load = environment.start_java("EvictionLoad", cluster.get_endpoints())
    load.read_until("started")
    generator = random.Random(int(os.environ.get("SEED", "1")))
    deadline = time.monotonic() + int(os.environ.get("DURATION_S", "120"))
    while time.monotonic() < deadline:
        time.sleep(6)
        if IS_CONTROL:
            continue
        target = generator.choice(cluster.get_replicas())["id"]
        action, repair = generator.choice([("kill", ["restart", target]), ("kill", ["restart", target]),
                                           ("pause", ["resume", target]), ("isolate", ["heal"])])
        print(time.strftime("%T"), action, target, flush=True)
        cluster.inject_fault(action, target)
        time.sleep(generator.choice([0.5, 3, 5]))
        cluster.inject_fault(*repair)
    load.send_line()
    summary = load.read_until("finished", 300)
    require_condition("VIOLATION" in summary or "session_expired" in summary, "no session was evicted")
    return "VIOLATION" in summary and summary


run_scenario(run_load)
