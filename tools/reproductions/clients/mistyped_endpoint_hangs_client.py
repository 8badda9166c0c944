#!/usr/bin/env python3
"""After getStatus(endpoint) for a host that gRPC refuses, no later call of the client ever ends (J5, C4).

The control lists a closed loopback port instead of the mistyped address.
"""
import os
import subprocess

from harness import BASE_PORT, IS_CONTROL, require_condition, run_command, run_scenario


def run_case(environment):
    environment.compile_java("ClientCases")
    cluster = environment.start_cluster()
    # The JVM resolves names only from this file, so no query reaches a name server.
    with open(environment.get_path("hosts"), "w") as file:
        file.write("127.0.0.1 localhost\n")
    os.environ["JAVA_TOOL_OPTIONS"] = "-Djdk.net.hosts.file=" + environment.get_path("hosts")
    bad_endpoint = f"{'127.0.0.1' if IS_CONTROL else '127.0.0..1'}:{BASE_PORT + 99}"
    client = environment.start_java("ClientCases", "endpoint_status", cluster.get_endpoints() + "," + bad_endpoint)
    first_result = client.read_until("before")
    if first_result == "refused":
        return None
    require_condition(first_result == "Ok", "the first read failed")
    result = client.read_until("after")
    try:
        status = run_command("./sunlog", "status", "--timeout", 3, "--endpoints",
                             bad_endpoint + "," + cluster.get_endpoints(), check=False, timeout_s=20)
        status_result = f"exit code {status.returncode}"
    except subprocess.TimeoutExpired:
        status_result = "no exit after 20 s"
    if result != "Ok" or status_result not in ("exit code 0", "exit code 2"):
        return f"with a timeout of 3 s, a read: {result}; sunlog status: {status_result}"
    return None


run_scenario(run_case)
