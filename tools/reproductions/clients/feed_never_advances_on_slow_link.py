#!/usr/bin/env python3
"""A ChangeFeed with a backlog returns no entry if one page takes over 5 s to arrive (J7, F2).

The consumer's links carry BYTES_PER_SECOND. The control has four times that bandwidth.
"""
import base64
import os

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy

BYTES_PER_SECOND = int(os.environ.get("BYTES_PER_SECOND", 187_500))


def run_case(environment):
    environment.compile_java("FeedProgress")
    cluster = environment.start_cluster()
    client_id = cluster.send_http("/v1/clients", {})["client_id"]
    data = base64.b64encode(bytes(20_000)).decode()
    for sequence in range(1, 300):
        response = cluster.send_http("/v1/log", {"client_id": client_id, "sequence": sequence, "data": data})
        require_condition(response["outcome"] == "ok", f"POST /v1/log returned {response}")
    proxies = [TcpProxy(BASE_PORT + 50 + index, endpoint) for index, endpoint in enumerate(cluster.get_endpoints().split(","))]
    for proxy in proxies:
        proxy.bytes_per_second = BYTES_PER_SECOND * (4 if IS_CONTROL else 1)
    consumer = environment.start_java("FeedProgress", ",".join(proxy.endpoint for proxy in proxies))
    return consumer.read_until("entries", 90) == "0" and "readLog returns the page, but the feed returned no entry in 40 s"


run_scenario(run_case)
