#!/usr/bin/env python3
"""J8, WRONG-39 again: e15b2a44's log time runs while a restored cluster waits for its replicas, so the rerun finds no decrease.

The other replicas start 15 s after the restored one. --control: the purchase is 40 s after the backup, instead of about 2 s.
"""
from recovery_harness import *


def run_test():
    with MixedCluster(topology=THREE_REPLICAS) as cluster:
        shop = Shop(cluster, cluster.root / "shop")
        Client(cluster, "tokyo-1").create_event()
        write_backup(cluster, "tokyo-1", "early.backup")
        time.sleep(40 if IS_CONTROL else 0)
        order_id = shop.run_checkout(cluster, "c1")
        cluster.wipe_replicas(*cluster.ids)
        for replica in cluster.ids:
            cluster.update_configuration(replica, cluster_id="restored")
        result = cluster.run_cli("restore", cluster.root / "early.backup", "--config", cluster.get_configuration_path("tokyo-1"))
        require_condition(result.returncode == 0, result.stderr)
        cluster.start_replicas("tokyo-1")
        time.sleep(15)
        cluster.start_replicas(*cluster.ids[1:])
        cluster.wait_until_ready()
        log_step("log times: purchase", [path.read_text() for path in shop.directory.rglob("c1.log-time-*")],
                 "first entry", cluster.read_with_retries("tokyo-1", "/v1/log?limit=1")["entries"][0]["log_time_ms"])
        result = shop.run_checkout(cluster, "c1")
        return not shop.is_refunded("c1") and f"the restore lost {order_id}, but its rerun returns {result!r} and keeps the charge"


run_scenario(run_test)
