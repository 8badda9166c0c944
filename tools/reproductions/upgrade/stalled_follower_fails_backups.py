#!/usr/bin/env python3
"""One follower's disk hangs. It stays ready, so `sunlog backup` keeps choosing it and fails, in a cluster that takes writes.

--control: no disk fault.
"""
from fault_cluster import *


def run_test():
    with FaultCluster(3, settings={"leader": "seoul-1"}) as cluster:
        wait_until(lambda: cluster.find_leader() == "seoul-1", 30, "the pinned leader")
        client = Client(cluster, "seoul-1")
        client.create_event()
        if not IS_CONTROL:
            cluster.set_disk_fault("tokyo-1", HANG)
        failure_count = 0
        for seat in range(5):
            client.order_seat(seat, "ada")
            time.sleep(4 if seat == 0 else 0)
            status = cluster.get_status("tokyo-1")
            log_step("ready:", status["ready"], status["diagnosis"]["state"], "complete copies:", status["feed"]["complete_copies"])
            result = cluster.run_cli("backup", cluster.root / f"{seat}.backup", "--endpoints", cluster.get_endpoints())
            log_step(result.returncode, result.stderr.strip())
            failure_count += result.returncode
        log_step(str(cluster.send_get("tokyo-1", "/v1/log?from=1"))[:200])
        return failure_count and f"{failure_count} of 5 backups failed"


run_scenario(run_test)
