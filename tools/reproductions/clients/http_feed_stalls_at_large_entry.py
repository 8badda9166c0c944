#!/usr/bin/env python3
"""J7, F2: over HTTP at 512 kbit/s, a ChangeFeed neither passes a CreateEvent of 1 MB nor throws. The control uses STREAM."""
from arriving_response_is_abandoned import SharedDownlinkProxy
from harness import BASE_PORT, IS_CONTROL, run_scenario


def run_case(environment):
    environment.compile_java("SlowFeed")
    cluster = environment.start_cluster()
    rows = [{"name": f"row {index}", "seats": 20} for index in range(24_000)]
    index = cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "rows": rows}])["index"]
    SharedDownlinkProxy.rate = 64_000
    endpoints = ",".join(SharedDownlinkProxy(BASE_PORT + 50 + offset, endpoint).endpoint
                         for offset, endpoint in enumerate(cluster.get_endpoints("grpc" if IS_CONTROL else "http").split(",")))
    result = environment.start_java("SlowFeed", endpoints, "STREAM" if IS_CONTROL else "HTTP", index).read_until("result", 140)
    return result.startswith("stalled") and f"the feed {result} and {SharedDownlinkProxy.sent_bytes} bytes"


run_scenario(run_case)
