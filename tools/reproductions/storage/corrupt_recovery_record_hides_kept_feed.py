#!/usr/bin/env python3
"""One corrupt byte in the only copy of a recovery's feed record hides the detached records that the recovery kept.

--control: that record stays intact.
"""
from harness import *


def run_test():
    with Cluster(["controller=false"], topology=THREE_REPLICAS) as cluster:
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        order = client.order_seat(7, "ada")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        recover_from_replica(cluster, "tokyo-1")
        append_padding(cluster, "tokyo-1", 96)
        time.sleep(3)
        cluster.kill_replicas(*cluster.ids)
        for replica in cluster.ids[1:]:
            for path in cluster.get_data_directory(replica).glob("feed-0*"):
                path.unlink()
        directory = cluster.get_data_directory("tokyo-1")
        for path in directory.glob("snapshot-0*"):
            corrupt_byte(path, 9)
        if not IS_CONTROL:
            corrupt_byte(sorted(directory.glob("feed-0*"))[1], 80)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        time.sleep(10)
        pages = [cluster.read_with_retries(replica, f"/v1/log?from={order['index']}&limit=1") for replica in cluster.ids]
        reasons = [page["reason"] for page in pages if page["outcome"] != "ok"]
        return reasons and f"the record of {order['order_id']} is {reasons}"


run_scenario(run_test)
