#!/usr/bin/env python3
"""HTTP connections that fall silent during a request stay in the Java client's pool until the replica's close arrives (J1, J6).

For 500 ms, the connections that carry a write to the nearest replica become silent, as when a NAT, a firewall or one
instance of a load balancer loses them. The probe's connection and all new ones work. POOL_SIZE defaults to 8.
The control makes no connection silent.
"""
import json
import os
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy

POOL_SIZE = int(os.environ.get("POOL_SIZE", "8"))
WRITES_PER_SECOND = int(os.environ.get("RATE", "40"))


class LossyProxy(TcpProxy):
    """Until loss_end_time, a connection becomes silent after it has forwarded a POST."""
    loss_end_time = 0

    def _forward_bytes(self, number, source, destination, is_response):
        proxy = self

        class ObservedSocket:
            def recv(self, size):
                data = source.recv(size)
                if data.startswith(b"POST") and time.monotonic() < proxy.loss_end_time:
                    proxy.silent_connections.add(number)
                    destination.sendall(data)
                return data

        super()._forward_bytes(number, ObservedSocket(), destination, is_response)


def run_case(environment):
    environment.compile_java("SteadyWrites")
    cluster = environment.start_cluster()
    proxies = [LossyProxy(BASE_PORT + 50 + index, endpoint) for index, endpoint in enumerate(cluster.get_endpoints("http").split(","))]
    for proxy in proxies[1:]:
        proxy.delay_s = 0.04
    client = environment.start_java("SteadyWrites", ",".join(proxy.endpoint for proxy in proxies), "HTTP", POOL_SIZE, WRITES_PER_SECOND)
    client.read_until("ready")

    def count_outcomes(duration_s):
        time.sleep(duration_s)
        client.send_line()
        return json.loads(client.read_until("outcomes"))

    count_outcomes(6)
    require_condition(set(count_outcomes(3)) == {"ok"}, "a write failed before the fault")
    if not IS_CONTROL:
        proxies[0].loss_end_time = time.monotonic() + 0.5
    for _ in range(int(os.environ.get("DURATION_S", "60")) // 10):
        outcomes = count_outcomes(10)
    print(len(proxies[0].silent_connections), "connections are silent")
    require_condition(all(cluster.send_http("/v1/status", replica_index=index)["ready"] for index in range(3)), "a replica is not ready")
    client.kill_process()
    client = environment.start_java("SteadyWrites", ",".join(proxy.endpoint for proxy in proxies), "HTTP", POOL_SIZE, WRITES_PER_SECOND)
    client.read_until("ready")
    count_outcomes(4)
    require_condition(set(count_outcomes(3)) == {"ok"}, "a write of a new client failed")
    return 2 * outcomes.get("ok", 0) < sum(outcomes.values()) and f"long after a fault of 500 ms, with 3 ready replicas: {outcomes}"


run_scenario(run_case)
