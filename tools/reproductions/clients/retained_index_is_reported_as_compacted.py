#!/usr/bin/env python3
"""A ChangeFeed reports log_compacted for an index that an isolated replica serves after its return (J7, F9).

The control isolates no replica, so all of them delete the index.
"""
import json
import time

from harness import IS_CONTROL, require_condition, run_scenario, wait_until


def run_case(environment):
    cluster = environment.start_cluster("--set", "leader=east-1", "--set", "log_retention=10s")

    def get_first_index(replica_index):
        return cluster.send_http("/v1/status", replica_index=replica_index)["feed"]["first_index"]

    def write_and_check_compaction():
        cluster.execute_write("/v1/events/e/open")
        return all(get_first_index(index) > 1 for index in range(3 if IS_CONTROL else 2))

    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "a", "seats": 10}])
    wait_until(lambda: cluster.send_http("/v1/log?from=1", replica_index=2)["outcome"] == "ok", 5, "the feed of east-3")
    if not IS_CONTROL:
        cluster.inject_fault("isolate", "east-3")
    wait_until(write_and_check_compaction, 120, "the deletion of index 1")
    response = json.loads(cluster.run_cli("log", "--from", 1, "--json", check=False).stdout)
    print(response)
    require_condition(IS_CONTROL or get_first_index(2) == 1, "east-3 has deleted index 1")
    if response["reason"] != "log_compacted":
        return f"the feed reports {response['reason']}; expected log_compacted"
    cluster.inject_fault("heal")

    def read_first_entry():
        page = cluster.send_http("/v1/log?from=1", replica_index=2)
        return page["outcome"] != "unknown" and page

    wait_until(read_first_entry, 30, "the return of east-3")
    time.sleep(1)
    return read_first_entry()["outcome"] == "ok" and "east-3 serves index 1"


run_scenario(run_case)
