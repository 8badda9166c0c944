#!/usr/bin/env python3
"""One caller's orTimeout on getTerminationFuture() fails the future that another caller holds. --control: no orTimeout."""
import harness

def run_case(environment):
    environment.compile_java("Termination")
    results = []
    for replica in harness.start_embedded_replicas(environment, "Termination"):
        replica.send_line("watch none" if harness.IS_CONTROL else "watch timeout")
        results.append(replica.read_until("result"))
    return any("terminated" in result for result in results) and "a running node's termination future has failed"
harness.run_scenario(run_case)
