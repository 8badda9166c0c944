#!/usr/bin/env python3
"""B4, A1: with two replicas down, one restart without a runtime directory stops writes, also after that directory is created.

--control: the runtime directory exists, and is empty. --released: runs RELEASED_CHECKOUT.
"""
from serve_cluster import *


def run_test():
    with ServeCluster(9, build=OLD if "--released" in sys.argv else NEW, settings={"controller": False}, heap="256m") as cluster:
        running = cluster.ids[:7]
        leader = running[0]
        cluster.move_leader(leader)
        Client(cluster, leader).create_event()
        time.sleep(2)
        cluster.kill_replicas(*cluster.ids[7:])
        runtime_directory = cluster.root / "after-reboot"
        cluster.environment["SUNLOG_RUNTIME_DIRECTORY"] = str(runtime_directory)
        outages = []
        for directory_exists in (IS_CONTROL, True):
            cluster.kill_replicas(leader)
            if directory_exists:
                runtime_directory.mkdir(exist_ok=True)
            cluster.start_replicas(leader)
            wait_until(lambda: "term" in cluster.get_status(leader), 90, "the start", 0.3)
            if not poll_until(lambda: cluster.find_leader(running), 30, 0.5):
                outages.append(f"no leader for 30 s with directory_exists={directory_exists}")
            log_step(cluster.get_status(leader).get("diagnosis"), cluster.find_log_lines(leader, "DISK_COPY_DETECTED")[-1:])
        return "; ".join(outages)


run_scenario(run_test)
