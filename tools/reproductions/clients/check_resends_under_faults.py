#!/usr/bin/env python3
"""Checks duplicate resends, large reads and feeds of all three transports over TLS, under faults (B2, B3, J2, J3, J7).

The control injects no fault.
"""
import os
import random
import time

from harness import IS_CONTROL, run_scenario

DURATION_S = int(os.environ.get("DURATION_S", 120))


def run_case(environment):
    environment.compile_java("ResendLoad")
    cluster = environment.start_cluster("--secure", "--set", "leases=true", topology="regions: {a: 2, b: 2, c: 1}\nrtt_ms:\n  a: {b: 20, c: 30}\n  b: {c: 20}\n")
    cluster.run_cli("event", "create", "e", "--section", "floor:5000000")
    load = environment.start_java("ResendLoad", cluster.get_endpoints(), cluster.get_endpoints("http").replace("https://", ""),
                                  os.path.join(cluster.directory, "credentials", "client"), DURATION_S)
    load.read_until("started")
    deadline = time.monotonic() + DURATION_S - 10
    while time.monotonic() < deadline and not IS_CONTROL:
        time.sleep(4)
        target = random.choice(cluster.get_replicas())["id"]
        fault, repair = random.choice([("kill", "restart"), ("pause", "resume"), ("isolate", "heal")])
        strategy = random.choice(["lease", "quorum", "leader"])
        pin = cluster.run_cli("controller", "pin", "--read-strategy", strategy, check=False)
        print(fault, target, strategy, pin.returncode, pin.stderr[:200], flush=True)
        cluster.inject_fault(fault, target)
        time.sleep(2)
        cluster.inject_fault(repair, *([] if repair == "heal" else [target]))
    result = load.read_until("result", DURATION_S + 120)
    return result != "[]" and result


run_scenario(run_case)
