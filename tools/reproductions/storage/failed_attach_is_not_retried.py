#!/usr/bin/env python3
"""Reads of the files feed-0*, including temporary copies, fail intermittently on all replicas for 15 s, while consumers read.

No stored byte is changed. Afterwards, every acknowledged order must be in the feed. --control: no fault.
"""
import random

from harness import *


def find_lost_orders(cluster, orders):
    return [order["order_id"] for order in orders if cluster.read_with_retries(
        cluster.ids[0], f"/v1/log?from={order['index']}&limit=1")["outcome"] != "ok"]


def run_test():
    with Cluster(topology=THREE_REPLICAS) as cluster:
        client = Client(cluster, cluster.find_leader())
        client.create_event()
        orders = [client.order_seat(seat, "b" * 200) for seat in range(400)]
        while not all(cluster.find_log_lines(replica, "SNAPSHOT_SAVED") for replica in cluster.ids):
            append_padding(cluster, client.replica, 4)
        deadline = time.monotonic() + 15

        def read_feed(replica):
            while time.monotonic() < deadline:
                cluster.send_request(replica, f"/v1/log?from={random.choice(orders)['index']}&limit=5")
                time.sleep(0.01)

        for replica in cluster.ids * 2:
            threading.Thread(target=read_feed, args=(replica,), daemon=True).start()
        while time.monotonic() < deadline:
            action = NONE if IS_CONTROL else random.choice([NONE, NONE, FAIL_EIO])
            for replica in cluster.ids:
                cluster.set_disk_fault(replica, action, READ, "feed-0")
            time.sleep(random.choice([0.005, 0.03, 0.3]))
        for replica in cluster.ids:
            cluster.set_disk_fault(replica, NONE)
        time.sleep(6)
        stopped = [replica for replica in cluster.ids if not cluster.is_running(replica)]
        log_step("stopped:", [cluster.read_process_log(replica)[-90:] for replica in stopped])
        cluster.start_replicas(*stopped)
        cluster.wait_until_ready()
        time.sleep(2)
        lost = find_lost_orders(cluster, orders)
        for replica in cluster.ids:
            log_step(cluster.get_status(replica).get("feed"), sorted(path.name for path in cluster.get_data_directory(replica).glob("*feed-*")))
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        time.sleep(4)
        still_lost = find_lost_orders(cluster, orders)
        return (lost or still_lost) and f"{len(lost)} orders are in no feed, and {len(still_lost)} after a restart"


run_scenario(run_test)
