#!/usr/bin/env python3
"""A request whose upload takes 9 s is abandoned at each replica in turn, until its timeout of 40 s (J7).

The client's links carry 40 kB/s. The control has a hundred times that bandwidth.
"""
from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy


def run_case(environment):
    environment.compile_java("LargeUpload")
    endpoints = environment.start_cluster().get_endpoints().split(",")
    proxies = [TcpProxy(BASE_PORT + 50 + index, endpoint) for index, endpoint in enumerate(endpoints)]
    for proxy in proxies:
        proxy.bytes_per_second = 4_000_000 if IS_CONTROL else 40_000
    violations = []
    for transport in ["STREAM", "GRPC"]:
        program = environment.start_java("LargeUpload", ",".join(proxy.endpoint for proxy in proxies), transport)
        result = program.read_until("result", 90)
        require_condition(result in ["ok", "timeout"], f"createEvent returned {result}")
        if result != "ok":
            violations.append(f"{transport}: createEvent timed out on a healthy cluster")
    return "; ".join(violations)


run_scenario(run_case)
