#!/usr/bin/env python3
"""While one replica is isolated, a ChangeFeed at a compacted index reports an outage instead of log_compacted (J7, F6).

The control isolates no replica.
"""
import json

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "a", "seats": 10}])
    cluster.run_cli("backup", environment.get_path("backup"))
    cluster.stop_cluster()
    cluster = environment.start_cluster("--restore", environment.get_path("backup"), "--set", "leader=east-1", name="restored", base_port=BASE_PORT + 50)
    if not IS_CONTROL:
        cluster.inject_fault("isolate", "east-3")
    cluster.run_cli("order", "create", "e", "--buyer", "ada", "--count", "1")
    require_condition(cluster.send_http("/v1/log?event=e")["reason"] == "log_compacted", "index 1 is not compacted")
    response = json.loads(cluster.run_cli("log", "--event", "e", "--json", check=False).stdout)
    print(response)
    return response["reason"] != "log_compacted" and f"the cluster takes writes, but the feed reports {response['reason']}"


run_scenario(run_case)
