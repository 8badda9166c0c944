#!/usr/bin/env python3
"""A stopped embedded node reports isReady() and isLeader() for ever (docs/embedding.md#requests).

The leader calls close(). The control leaves it running.
"""
import time

from harness import IS_CONTROL, require_condition, run_scenario, start_embedded_replicas


def read_state(replica):
    replica.send_line("state")
    return replica.read_until("= state:", echo=False)


def run_case(environment):
    environment.compile_java("Versioned")
    replicas = start_embedded_replicas(environment, "Versioned")
    time.sleep(3)
    leaders = [replica for replica in replicas if "leader true" in read_state(replica)]
    require_condition(len(leaders) == 1, f"expected 1 leader, not {len(leaders)}")
    if not IS_CONTROL:
        leaders[0].send_line("close")
        leaders[0].read_until("= close")
    time.sleep(10)
    states = [read_state(replica) for replica in replicas]
    print(*states, sep="\n")
    return sum("ready true leader true" in state for state in states) > 1 and "10 s after close() the stopped node is a second ready leader"


run_scenario(run_case)
