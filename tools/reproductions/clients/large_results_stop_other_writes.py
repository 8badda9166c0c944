#!/usr/bin/env python3
"""A burst of cheap commands with large results stops another replica's client for over 10 s, without a fault (B4, J10).

The control submits the same commands one at a time in each session.
"""
import os, time

from harness import IS_CONTROL, run_scenario, start_embedded_replicas

os.environ.setdefault("HEAP", "3g")
SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 4))
BURST = os.environ.get("BURST", "commands 1000 1000000 0 0")


def run_case(environment):
    os.environ["JAVA_TOOL_OPTIONS"] = "-Dretention=1000000000 -Dtimeout=" + os.environ.get("TIMEOUT_S", "15")
    environment.compile_java("Chain")
    replicas = start_embedded_replicas(environment, "Chain")
    replicas[1].send_line("steady")
    # Ordinary load, which opens the leader's execution window.
    replicas[0].send_line("commands 60000 24 0 0")
    replicas[0].read_until("commands")
    line = ("serial" if IS_CONTROL else "") + BURST
    for _ in range(SESSION_COUNT):
        replicas[0].send_line(line)
    for _ in range(SESSION_COUNT):
        replicas[0].read_until(line.split()[0], 300)
    time.sleep(5)
    for replica in replicas:
        replica.send_line("state")
        replica.read_until("state")
    replicas[1].send_line("quiet")
    latency_ms = int(replicas[1].read_until("steady").split()[1])
    return latency_ms > 10_000 and f"a small request at another replica waited {latency_ms} ms"


run_scenario(run_case)
