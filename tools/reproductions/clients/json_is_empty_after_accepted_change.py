#!/usr/bin/env python3
"""`--json` prints nothing if a pin was committed but its wait times out, or a block's section is unknown (C1).

The control keeps all replicas running, and names an existing section.
"""
from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster(topology="regions: {east: 4, west: 3}\nrtt_ms:\n  east: {west: 10}\n")
    cluster.run_cli("event", "create", "e", "--section", "floor:10")
    results = {"seat block": cluster.run_cli("seat", "block", "e", "--section", "floor" if IS_CONTROL else "flor", "--json", check=False)}
    cluster.run_cli("controller", "pin", "--leader", "east-1")
    cluster.run_cli("leader", "move", "east-1")
    cluster.run_cli("quorum", "set", "3")
    if not IS_CONTROL:
        cluster.inject_fault("kill", "west")
    results["quorum set"] = cluster.run_cli("quorum", "set", "5", "--json", "--timeout", "5", check=False)
    print("policy:", cluster.send_http("/v1/status")["policy"])
    for name, result in results.items():
        print(name, result.returncode, repr(result.stdout), repr(result.stderr))
    silent_commands = [name for name, result in results.items() if not result.stdout]
    return silent_commands and f"no JSON from {silent_commands}"


run_scenario(run_case)
