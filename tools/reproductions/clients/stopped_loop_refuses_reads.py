#!/usr/bin/env python3
"""An event loop of createSubmitter that stops with queries pending makes its replica refuse all larger answers for ever (J10).

In the control the loop stops after its answers have arrived.
"""
import os
import time

from harness import IS_CONTROL, run_scenario, start_embedded_replicas


def run_case(environment):
    environment.compile_java("Blobs")
    os.environ["JAVA_TOOL_OPTIONS"] = "-Dtimeout=10"
    replica = start_embedded_replicas(environment, "Blobs")[0]
    replica.send_line(f"loop 100 1000000 {int(IS_CONTROL)}")
    replica.read_until("loop")
    time.sleep(15)
    replica.send_line("queries 1 5000 0")
    outcome = replica.read_until("burst")
    return "ok=1" not in outcome and "an idle replica refuses a query with an answer of 5 kB: " + outcome


run_scenario(run_case)
