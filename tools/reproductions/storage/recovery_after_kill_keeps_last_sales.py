#!/usr/bin/env python3
"""After a kill, a recovery from one disk discards the last second of sales, although that disk has them.

Three replicas are killed right after a sale, and only the leader keeps its disk. --follower: only a follower does, and the
kill is 200 ms after the sale. --control: the kill is 3 s after the sale.
"""
from harness import *


def run_test():
    survivor = "tokyo-2" if "--follower" in sys.argv else "tokyo-1"
    with Cluster(["leader=tokyo-1"], topology=THREE_REPLICAS) as cluster:
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        orders = []
        for seat in range(100):
            time.sleep(0.01)
            orders.append(client.order_seat(seat, "ada")["order_id"])
        time.sleep(3 if IS_CONTROL else 0.2 if "--follower" in sys.argv else 0.005)
        cluster.kill_replicas(*cluster.ids)
        recover_from_replica(cluster, survivor)
        page = cluster.read_with_retries(survivor, "/v1/events/gig/orders?limit=1000")
        lost = sorted(set(orders) - {order["order_id"] for order in page.get("orders", [])})
        return lost and f"the recovery discarded {len(lost)} of {len(orders)} acknowledged orders: {lost}"


run_scenario(run_test)
