#!/usr/bin/env python3
"""Intact feed records are not served if no peer has them, and their only file is damaged or detached.

Of three replicas, two lose their feed files. The third has two corrupt bytes in one segment, with a sale between them.
--after-recovery: instead, its snapshot is corrupt, and the sale precedes a recovery. --control: the third has no damage.
"""
from harness import *


def run_test():
    is_after_recovery = "--after-recovery" in sys.argv
    with Cluster(["controller=false"], topology=THREE_REPLICAS) as cluster:
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        client.append_record(65536)
        order = client.order_seat(7, "ada")
        client.append_record(65536)
        if is_after_recovery:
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
        if is_after_recovery and not IS_CONTROL:
            for path in directory.glob("snapshot-0*"):
                corrupt_byte(path, 9)
        elif not IS_CONTROL:
            for offset in [30_000, 100_000]:
                corrupt_byte(min(directory.glob("feed-0*")), offset)
        cluster.start_replicas(*cluster.ids)
        cluster.wait_until_ready()
        time.sleep(5)
        pages = [cluster.read_with_retries(replica, f"/v1/log?from={order['index']}&limit=1") for replica in cluster.ids]
        log_step(pages[0])
        reasons = [page["reason"] for page in pages if page["outcome"] != "ok"]
        return reasons and f"the record of {order['order_id']} is {reasons}"


run_scenario(run_test)
