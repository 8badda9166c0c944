#!/usr/bin/env python3
"""WRONG-8: the checkout refunds a removed replacement that CreateOrder made, although the feed has it.

A restore loses the hold and the order; the shop orders the seats again with the same payment_reference, and later deletes the event.
--control: a rerun precedes the deletion, and accepts that replacement.
"""
from recovery_harness import *


def run_test():
    with MixedCluster(["controller=false"], topology=THREE_REPLICAS, initial_build=NEW) as cluster:
        shop = Shop(cluster, cluster.root / "shop")
        Client(cluster, "tokyo-1").create_event()
        write_backup(cluster, "tokyo-1", "early.backup")
        shop.run_checkout(cluster, "c1")
        cluster.wipe_replicas(*cluster.ids)
        for replica in cluster.ids:
            cluster.update_configuration(replica, cluster_id="second")
        result = cluster.run_cli("restore", cluster.root / "early.backup", "--config", cluster.get_configuration_path("tokyo-1"))
        require_condition(result.returncode == 0, result.stderr)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        order = Client(cluster, "tokyo-1").execute_write("/v1/events/gig/orders", buyer="ada", seats=[0, 1], payment_reference="c1")
        require_condition(order["outcome"] == "ok", str(order))
        if IS_CONTROL:
            require_condition(shop.run_checkout(cluster, "c1") == order["order_id"], "the rerun did not accept the replacement")
        result = cluster.run_cli("event", "delete", "gig", "--force", "--endpoints", cluster.get_endpoint("tokyo-1"))
        require_condition(result.returncode == 0, result.stderr)
        outcome = shop.run_checkout(cluster, "c1")
        return shop.is_refunded("c1") and f"the valid order {order['order_id']} was refunded as {outcome!r}"


run_scenario(run_test)
