#!/usr/bin/env python3
"""A burst of an embedded state machine's slow commands stops other writes, and so does its replay (B4).

COMMAND_MS is the duration of each of the 10,000 commands. In the control they take no time.
"""
import os
import time

from harness import IS_CONTROL, SetupError, run_scenario, start_embedded_replicas

COMMAND_MS = 0 if IS_CONTROL else int(os.environ.get("COMMAND_MS", "15"))


def execute_write(replica):
    """Returns the replica's term after the write, or None if that takes over 10 s."""
    replica.send_line()
    try:
        return int(replica.read_until("term", timeout_s=10, echo=False))
    except SetupError:
        return None


def run_case(environment):
    environment.compile_java("SlowCommands")
    replicas = start_embedded_replicas(environment, "SlowCommands")
    terms = {execute_write(replica) for replica in replicas}
    replicas[0].send_line(f"10000 {COMMAND_MS}")
    end_time = time.monotonic() + 20
    latencies_s = []
    while time.monotonic() < end_time:
        time.sleep(0.1)
        start_time = time.monotonic()
        terms.add(execute_write(replicas[len(latencies_s) % 3]))
        if None in terms:
            return f"a write through replica-{len(latencies_s) % 3} took over 10 s during the burst"
        latencies_s.append(time.monotonic() - start_time)
    print(f"{len(latencies_s)} other writes, the slowest in {[round(value, 1) for value in sorted(latencies_s)[-3:]]} s; terms {terms}")

    for replica in replicas:
        replica.kill_process()
    start_time = time.monotonic()
    term = execute_write(start_embedded_replicas(environment, "SlowCommands")[0])
    restart_s = time.monotonic() - start_time
    print(f"a write succeeded {restart_s:.1f} s after the start of the processes")
    return (term is None or restart_s > 15) and f"writes resumed {restart_s:.0f} s after a restart"


run_scenario(run_case)
