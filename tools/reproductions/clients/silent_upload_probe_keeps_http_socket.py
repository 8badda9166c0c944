#!/usr/bin/env python3
"""J1: a silent socket that carries the probe before an upload is never closed, so an HTTP pool of 1 is blocked for ever.

The open connections fall silent just before a request of 40 kB; new ones work. The control has the same fault, and a request of 1 kB.
"""
import time

from harness import BASE_PORT, IS_CONTROL, run_scenario
from tcp_proxy import TcpProxy


def run_case(environment):
    environment.compile_java("SalesAfterUpload")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "seats": 100}])
    proxy = TcpProxy(BASE_PORT + 50, cluster.get_endpoints("http").split(",")[0])
    client = environment.start_java("SalesAfterUpload", proxy.endpoint, cluster.send_http("/v1/clients", {})["client_id"],
                                    1_000 if IS_CONTROL else 40_000)
    client.read_until("ready")
    time.sleep(2)
    # The next liveness probe follows in about 450 ms.
    while not 0.03 < time.monotonic() - max(proxy.last_activity_times) < 0.1:
        time.sleep(0.005)
    proxy.silent_connections.update(range(len(proxy.last_activity_times)))
    client.send_line()
    outcomes = client.read_until("result", 90)
    return not outcomes.endswith("ok") and f"the upload and two later sales ended as: {outcomes}"


run_scenario(run_case)
