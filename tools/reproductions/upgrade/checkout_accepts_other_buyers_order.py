#!/usr/bin/env python3
"""WRONG-8: a restore loses ada's order. Her rerun reports bob's direct order, whose free-form payment_reference equals her checkout id, and keeps her charge.

--control: bob's order has another payment_reference.
"""
from recovery_harness import *


def run_test():
    with MixedCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=NEW) as cluster:
        shop = Shop(cluster, cluster.root / "shop")
        Client(cluster, "tokyo-1").create_event()
        write_backup(cluster, "tokyo-1", "early.backup")
        shop.run_checkout(cluster, "1001")
        cluster.wipe_replicas(*cluster.ids)
        for replica in cluster.ids:
            cluster.update_configuration(replica, cluster_id="second")
        result = cluster.run_cli("restore", cluster.root / "early.backup", "--config", cluster.get_configuration_path("tokyo-1"))
        require_condition(result.returncode == 0, result.stderr)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        order = Client(cluster, "tokyo-1").execute_write("/v1/events/gig/orders", buyer="bob", seats=[77], payment_reference="2002" if IS_CONTROL else "1001")
        require_condition(order["outcome"] == "ok", str(order))
        outcome = shop.run_checkout(cluster, "1001")
        return not shop.is_refunded("1001") and f"ada has no order and no refund; her result is {outcome}, and bob's order is {order['order_id']}"


run_scenario(run_test)
