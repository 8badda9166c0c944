#!/usr/bin/env python3
"""The repair after a temporary read error overwrites intact feed records with zeros, and deletes their good copy.

One replica at a time has EIO on reads of its feed for the duration of one request. The next fault starts only when all
replicas are ready and report a complete feed. No stored byte is changed by the fault.
--simultaneous: all replicas have the fault together. --control: the same requests without the fault.
"""
from harness import *

ORDER_COUNT = 400


def restart_stopped_replicas(cluster):
    time.sleep(3)
    cluster.start_replicas(*[replica for replica in cluster.ids if not cluster.is_running(replica)])
    cluster.wait_until_ready()


def find_lost_orders(cluster, orders):
    return [order["order_id"] for order in orders if cluster.read_with_retries(
        cluster.ids[0], f"/v1/log?from={order['index']}&limit=1")["outcome"] != "ok"]


def run_test():
    with Cluster(topology=None if "--nine" in sys.argv else THREE_REPLICAS) as cluster:
        client = Client(cluster, cluster.find_leader())
        client.create_event()
        orders = [client.order_seat(seat, "b" * 200) for seat in range(ORDER_COUNT)]
        # A start computes the feed after the snapshot again, so the orders must precede one.
        while not all(cluster.find_log_lines(replica, "SNAPSHOT_SAVED") for replica in cluster.ids):
            append_padding(cluster, client.replica, 4)
        for group in [cluster.ids] if "--simultaneous" in sys.argv else [[replica] for replica in cluster.ids]:
            for replica in [] if IS_CONTROL else group:
                cluster.set_disk_fault(replica, FAIL_EIO, READ, "feed-")
            page = cluster.send_request(group[0], f"/v1/log?from={orders[-1]['index']}&limit=1")
            for replica in group:
                cluster.set_disk_fault(replica, NONE)
            restart_stopped_replicas(cluster)
            status = cluster.get_status(group[0])
            log_step(group, "read:", page["outcome"], "restart_safe:", status.get("restart_safe"), status.get("feed"),
                     sorted(path.name for path in cluster.get_data_directory(group[0]).glob("*feed-*")))
        log_step("unreadable orders before a restart:", len(find_lost_orders(cluster, orders)))
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        cluster.start_replicas(*cluster.ids)
        restart_stopped_replicas(cluster)
        time.sleep(3)
        lost = find_lost_orders(cluster, orders)
        return lost and f"{len(lost)} of {ORDER_COUNT} orders, {lost[0]} to {lost[-1]}, are in no feed, also after a restart"


run_scenario(run_test)
