#!/usr/bin/env python3
"""A rollback without a reboot goes undetected, because the snapshot's log has more bytes than the mark names.

seoul-1 restarts several times, gets a snapshot, and returns to an older one with a reboot. A sale commits on the three
holders, which die. seoul-1 returns on the newer snapshot. --control omits the restarts.
"""
from rollback import *

RESTART_COUNT = 0 if IS_CONTROL else 15


def run_test():
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        cluster.inject_link_fault("isolate", REVERTED_HOLDER)
        older_snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
        # Each start appends metadata to the log.
        for _ in range(RESTART_COUNT):
            cluster.kill_replicas(REVERTED_HOLDER)
            cluster.start_replicas(REVERTED_HOLDER)
            wait_until(lambda: "role" in cluster.get_status(REVERTED_HOLDER), 60, "the restart")
        newer_snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
        cluster.kill_replicas(REVERTED_HOLDER)
        older_snapshot.restore_files()
        delete_watermarks(REVERTED_HOLDER)
        heal_links(cluster)
        # The cut prevents a rejoin, whose mark the surviving peers would know.
        cluster.inject_link_fault("cut", REVERTED_HOLDER, "--peers", LEADER)
        cluster.start_replicas(REVERTED_HOLDER)
        wait_until(lambda: cluster.find_log_lines(REVERTED_HOLDER, '"DISK_VOUCHED_FOR"'), 60, "the verification")
        heal_links(cluster)
        cluster.wait_until_ready()
        time.sleep(3)
        require_condition(cluster.find_leader() == LEADER, "the leader has changed")
        isolate_holders(cluster)
        order = sell_seat(client)
        cluster.kill_replicas(*HOLDERS)
        heal_links(cluster)
        newer_snapshot.restore_files()
        cluster.start_replicas(REVERTED_HOLDER)
        if not poll_until(cluster.find_leader, 30, 0.5):
            log_step(f"no leader for 30 s; starting {LEADER}")
            cluster.start_replicas(LEADER)
        print_events(cluster, REVERTED_HOLDER, '"DISK_')
        return check_sale(cluster, order)


run_scenario(run_test)
