#!/usr/bin/env python3
"""Behind a link that is slower than the feed, isCaughtUp() stays true while the lag grows (J7, F3).

The consumer's links carry 2 Mbit/s, and the feed grows by 8 Mbit/s. The control has no bandwidth limit.
"""
import base64
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy

DURATION_S = 25
MAX_LAG_S = 5


def run_case(environment):
    environment.compile_java("FeedFreshness")
    cluster = environment.start_cluster()
    proxies = [TcpProxy(BASE_PORT + 50 + index, endpoint) for index, endpoint in enumerate(cluster.get_endpoints().split(","))]
    for proxy in proxies:
        proxy.bytes_per_second = None if IS_CONTROL else 250_000
    consumer = environment.start_java("FeedFreshness", ",".join(proxy.endpoint for proxy in proxies))
    consumer.read_until("idle")
    client_id = cluster.send_http("/v1/clients", {})["client_id"]
    data = base64.b64encode(bytes(50_000)).decode()
    acknowledgements = []
    start_time = time.time()
    for sequence in range(1, 20 * DURATION_S):
        time.sleep(max(0, start_time + sequence / 20 - time.time()))
        response = cluster.send_http("/v1/log", {"client_id": client_id, "sequence": sequence, "data": data})
        require_condition(response["outcome"] == "ok", f"POST /v1/log returned {response}")
        acknowledgements.append((time.time(), response["index"]))
    max_lag = (0, 0)
    while not consumer.lines.empty():
        line = consumer.lines.get()
        require_condition(line is not None, "the consumer exited")
        time_ms, next_index = map(int, line.split()[1:])
        ages = [time_ms / 1000 - time_s for time_s, index in acknowledgements if index >= next_index and time_s < time_ms / 1000]
        max_lag = max(max_lag, (max(ages, default=0), len(ages)))
    description = "an empty poll with isCaughtUp() true left writes unread: the oldest was acknowledged %.1f s earlier, of %d" % max_lag
    print(description)
    return max_lag[0] > MAX_LAG_S + 2 and description


run_scenario(run_case)
