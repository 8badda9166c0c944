#!/usr/bin/env python3
"""A detected rollback is repaired without a sale, because a wiped holder counts among the 7 replying peers.

A sale commits on the three holders, and the write of seoul-1's mark fails with EIO, which leaves an outdated mark.
tokyo-1 dies, tokyo-2 returns empty, and seoul-1 returns on a snapshot. No machine reboots. --control omits the EIO.
"""
from rollback import *


def run_test():
    # disk_faults.c applies only to paths that contain /data/REPLICA.
    runtime_root = tempfile.TemporaryDirectory()
    os.environ["SUNLOG_RUNTIME_DIRECTORY"] = f"{runtime_root.name}/data/{REVERTED_HOLDER}"
    os.makedirs(os.environ["SUNLOG_RUNTIME_DIRECTORY"])
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
        client.order_seat(1, "earlier")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.set_disk_fault(REVERTED_HOLDER, FAIL_EIO, WRITE, "mark-")
        isolate_holders(cluster)
        order = sell_seat(client)
        cluster.kill_replicas(*HOLDERS)
        cluster.set_disk_fault(REVERTED_HOLDER, NONE)
        cluster.wipe_replicas(SECOND_HOLDER)
        heal_links(cluster)
        snapshot.restore_files()
        cluster.start_replicas(SECOND_HOLDER, REVERTED_HOLDER)
        if not poll_until(cluster.find_leader, 30, 0.5):
            log_step(f"no leader for 30 s; starting {LEADER}")
            cluster.start_replicas(LEADER)
        print_events(cluster, REVERTED_HOLDER, '"DISK_')
        return check_sale(cluster, order)


run_scenario(run_test)
