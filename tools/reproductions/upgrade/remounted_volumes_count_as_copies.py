#!/usr/bin/env python3
"""B4: replicas that once started before their volume was mounted count as copies on their own, intact directories.

One machine stays down. Three others first start on the empty mount point, and then on their directory, as the status advises.
--control: the directories are moved away and back, without that start. --released: run e15b2a44.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(9, OLD if "--released" in sys.argv else NEW, heap="256m") as cluster:
        client = Client(cluster, "london-1")
        client.create_event()
        client.order_seat(1, "ada")
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        running, unmounted = cluster.ids[:8], cluster.ids[:3]
        for replica in unmounted:
            cluster.get_data_directory(replica).rename(cluster.get_volume(replica) / "unmounted")
        if not IS_CONTROL:
            cluster.start_replicas(*running)
            wait_until(lambda: cluster.get_status("london-1").get("diagnosis", {}).get("state") == "needs_recovery", 90, "needs_recovery", 0.5)
            log_step(cluster.get_status("london-1")["diagnosis"])
            cluster.wipe_replicas(*unmounted)
        for replica in unmounted:
            (cluster.get_volume(replica) / "unmounted").rename(cluster.get_data_directory(replica))
        cluster.start_replicas(*(running if IS_CONTROL else unmounted))
        wait_until(lambda: all("diagnosis" in cluster.get_status(replica) for replica in running), 90, "the starts", 0.5)
        if poll_until(lambda: cluster.get_status("london-1").get("ready"), 30, 0.5):
            return client.order_seat(2, "bob")["outcome"] != "ok" and "the write failed"
        log_step(cluster.get_status("london-1")["diagnosis"], cluster.find_log_lines("tokyo-1", "DISK_COPY"))
        return "8 connected replicas with intact, current directories elect no leader in 30 s"


run_scenario(run_test)
