#!/usr/bin/env python3
"""A13: a sale that was announced before the cluster version rose is lost at a restart of the upgraded cluster.

--control announces the sale after the upgrade.
"""
from mixed_cluster import *


def run_test():
    with MixedCluster(topology=THREE_REPLICAS) as cluster:
        def announce_sale():
            response = cluster.read_with_retries("tokyo-1", "/v1/admin/announce", {"region": "seoul", "delay_ms": 3600000})
            require_condition(response["outcome"] == "ok", f"announce: {response}")

        def list_sales():
            time.sleep(3)
            status = cluster.get_status(wait_until(cluster.find_leader, 30, "a leader"))
            return [value for key, value in status.items() if "announce" in key and value]
        if not IS_CONTROL:
            announce_sale()
        for replica in cluster.ids:
            log_step("before the upgrade of", replica, list_sales())
            cluster.replace_build(NEW, replica)
        wait_until(lambda: cluster.get_protocol_versions() == {3}, 20, "protocol 3")
        if IS_CONTROL:
            announce_sale()
        require_condition(sales := list_sales(), "the upgraded cluster lists no sale")
        log_step("after the upgrade:", sales)
        cluster.replace_build(NEW, *cluster.ids, signal_number=signal.SIGKILL)
        log_step("after the restart:", sales := list_sales())
        return None if sales else "the acknowledged announcement is gone"


run_scenario(run_test)
