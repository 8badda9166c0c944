#!/usr/bin/env python3
"""J10: if several AsyncNodeSessions overload one replica, commands end as SessionExpired before their timeout.

Three embedded replicas have HEAP (default 512m). Each of SESSION_COUNT sessions submits COUNT commands, each with
SIZE_BYTES of command and of result. --control has results of 24 bytes.
"""
import os

from harness import IS_CONTROL, require_condition, run_scenario, start_embedded_replicas

os.environ.setdefault("HEAP", "512m")
SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 16))
COUNT = int(os.environ.get("COUNT", 200))
SIZE_BYTES = int(os.environ.get("SIZE_BYTES", 50_000))


def run_case(environment):
    environment.compile_java("Chain")
    replica = start_embedded_replicas(environment, "Chain")[1]
    replica.send_line("commands 2000 24 0 0")
    replica.read_until("commands ", 90)
    for _ in range(3):
        for _ in range(SESSION_COUNT):
            replica.send_line(f"commands {COUNT} {24 if IS_CONTROL else SIZE_BYTES} 0 {SIZE_BYTES}")
        results = [replica.read_until("commands ", 90) for _ in range(SESSION_COUNT)]
        expired_count = sum("SessionExpired" in result for result in results)
        if expired_count:
            return f"{expired_count} of {SESSION_COUNT} sessions have expired commands"
        require_condition(all(result.endswith(f"{{ok={COUNT}}}") for result in results), "a command failed for another reason")


run_scenario(run_case)
