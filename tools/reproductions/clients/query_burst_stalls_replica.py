#!/usr/bin/env python3
"""A burst of an embedded state machine's queries stops its replica's protocol thread (B4, J10).

Each of REPLICA_COUNT replicas gets QUERY_COUNT queries of QUERY_MICROS. The control submits as many commands of that cost instead.
"""
import os
import time

from harness import IS_CONTROL, run_scenario, start_embedded_replicas

QUERY_COUNT = int(os.environ.get("QUERY_COUNT", "8000"))
QUERY_MICROS = int(os.environ.get("QUERY_MICROS", "5000"))
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", "1"))


def run_case(environment):
    environment.compile_java("Blobs")
    os.environ["JAVA_TOOL_OPTIONS"] = "-Dtimeout=5"
    replicas = start_embedded_replicas(environment, "Blobs")
    for replica in replicas:
        replica.send_line("write")
        replica.read_until("write", echo=False)
    for replica in replicas[:REPLICA_COUNT]:
        replica.send_line(f"{'commands' if IS_CONTROL else 'queries'} {QUERY_COUNT} 8 {QUERY_MICROS}")
    time.sleep(1)
    replicas[0].send_line("write")
    latency_ms = int(replicas[0].read_until("write", timeout_s=200).split()[0])
    return latency_ms > 11_000 and f"a write with a timeout of 5 s returned after {latency_ms} ms"


run_scenario(run_case)
