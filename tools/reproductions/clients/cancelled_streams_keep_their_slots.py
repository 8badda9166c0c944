#!/usr/bin/env python3
"""A client with one feed stream at a time is refused for "64 feed streams" (L6). The control pauses 50 ms between calls."""
from harness import IS_CONTROL, run_scenario


def run_case(environment):
    environment.compile_java("SequentialStreams")
    cluster = environment.start_cluster()
    client = environment.start_java("SequentialStreams", cluster.get_endpoints().split(",")[0], 400, 50 if IS_CONTROL else 0)
    outcomes = client.read_until("outcomes", 120)
    return "64 feed streams" in outcomes and outcomes


run_scenario(run_case)
