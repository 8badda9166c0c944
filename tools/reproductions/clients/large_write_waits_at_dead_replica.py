#!/usr/bin/env python3
"""A createEvent of 440 kB waits at a silent replica although 7 of 9 are healthy (B4, J1, J6).

While the write is pending at the nearest follower, that one is killed and the next nearest is paused.
The control sends 9 kB. OLD_JARS adds a client of another build to the same run.
"""
import os, signal, time
from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario

ROW_COUNT = 1 if IS_CONTROL else int(os.environ.get("ROW_COUNT", 49))


def run_case(environment):
    environment.compile_java("ClientDriver", "Relay")
    cluster = environment.start_cluster(topology="regions: {east: 9}\nlocal_rtt_ms: 1\n")
    replica_ids = [replica["id"] for replica in cluster.get_replicas()]
    cluster.run_cli("leader", "move", replica_ids[0], check=False)
    ports = [endpoint.split(":")[1] for endpoint in cluster.get_endpoints().split(",")]
    delays_ms = [100] * 7 + [40, 1]
    environment.start_java("Relay", *[f"{BASE_PORT + 150 + i}:{ports[i]}:{delays_ms[i]}" for i in range(9)]).read_until("ready")
    endpoints = ",".join(f"127.0.0.1:{BASE_PORT + 150 + i}" for i in range(9))
    drivers = {"new": environment.start_java("ClientDriver", endpoints, "STREAM")}
    if os.environ.get("OLD_JARS"):
        environment.class_path = environment.get_path("classes") + ":" + os.environ["OLD_JARS"] + "/*"
        drivers["old"] = environment.start_java("ClientDriver", endpoints, "STREAM")
    for name, driver in drivers.items():
        driver.read_until("ready", echo=False)
        for index in range(2):
            driver.send_line(f"create warm-{name}{index} {ROW_COUNT}")
            require_condition(driver.read_until("result").startswith("ok"), "a write before the fault failed")
    time.sleep(8)
    try:
        cluster.signal_replicas(signal.SIGSTOP, replica_ids[8:])  # Keeps the write pending until the kill.
        for name, driver in drivers.items():
            driver.send_line(f"create {name} {ROW_COUNT}")
        for driver in drivers.values():
            driver.read_until("sending", echo=False)
        time.sleep(0.1)
        cluster.signal_replicas(signal.SIGSTOP, replica_ids[7:8])
        cluster.signal_replicas(signal.SIGKILL, replica_ids[8:])
        results = {name: driver.read_until("result", echo=False).split() for name, driver in drivers.items()}
    finally:
        cluster.signal_replicas(signal.SIGCONT, replica_ids[7:8])
    print(results)
    return int(results["new"][1]) > 10_000 and f"the write ended with {results['new']} (outcome, ms)"


run_scenario(run_case)
