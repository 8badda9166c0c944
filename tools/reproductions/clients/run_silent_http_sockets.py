#!/usr/bin/env python3
"""Tests whether silent idle sockets fill the HTTP pool permanently (J1). It passed: a probe meets one and reconnects.

POOL_SIZE=0 keeps the default pool. The control makes no connection silent.
"""
import os
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy

POOL_SIZE = int(os.environ.get("POOL_SIZE", "8"))
WRITE_COUNT = 32


def run_case(environment):
    environment.compile_java("ClientCases")
    cluster = environment.start_cluster()
    proxies = [TcpProxy(BASE_PORT + 50 + index, endpoint)
               for index, endpoint in enumerate(cluster.get_endpoints("http").split(","))]
    nearest = proxies[0]
    nearest.delay_s = 0.02
    for proxy in proxies[1:]:
        proxy.delay_s = 0.06
    client = environment.start_java("ClientCases", "http_rounds", ",".join(proxy.endpoint for proxy in proxies),
                                    POOL_SIZE, WRITE_COUNT)
    client.read_until("ready")

    def run_round():
        client.send_line()
        return client.read_until("round")

    for _ in range(8):
        require_condition(run_round() == f"{{Ok={WRITE_COUNT}}}", "a write failed before the fault")
    for _ in range(3):
        time.sleep(4)
        if not IS_CONTROL:
            nearest.silent_connections |= {number for number, activity_time in enumerate(nearest.last_activity_times)
                                           if time.monotonic() - activity_time > 3}
            print(len(nearest.silent_connections), "idle connections to the nearest replica are silent; new ones work")
        if any(run_round() != f"{{Ok={WRITE_COUNT}}}" for _ in range(3)):
            break
    deadline = time.monotonic() + (5 if IS_CONTROL else 40)
    while time.monotonic() < deadline:
        last_round = run_round()
        time.sleep(1)
    return None if last_round == f"{{Ok={WRITE_COUNT}}}" else f"over 40 s after the fault, with 3 healthy replicas: {last_round}"


run_scenario(run_case)
