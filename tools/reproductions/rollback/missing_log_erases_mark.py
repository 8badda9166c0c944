#!/usr/bin/env python3
"""A start without the log segments overwrites the external mark, so a later rollback needs no reboot to lose a sale.

seoul-1 gets a volume snapshot. A sale commits on the three holders, which die. seoul-1 loses its log segments, starts,
and reports the damage. The operator then restores the volume snapshot. No runtime file is touched.
--control omits the start on the damaged directory. --truncate empties the segments instead of deleting them.
"""
from rollback import *


def run_test():
    with Cluster(["controller=false"]) as cluster:
        client = prepare_event(cluster)
        snapshot = take_unexposed_snapshot(cluster)
        isolate_holders(cluster)
        order = sell_seat(client)
        cluster.kill_replicas(*HOLDERS)
        heal_links(cluster)
        for path in cluster.get_data_directory(REVERTED_HOLDER).glob("log-*"):
            if "--truncate" in sys.argv:
                os.truncate(path, 0)
            else:
                path.unlink()
        if not IS_CONTROL:
            cluster.start_replicas(REVERTED_HOLDER)
            wait_until(lambda: cluster.find_log_lines(REVERTED_HOLDER, '"DISK_FLAGGED"'), 60, "the damage report")
            cluster.kill_replicas(REVERTED_HOLDER, signal_number=signal.SIGTERM)
        snapshot.restore_files()
        cluster.start_replicas(REVERTED_HOLDER)
        if not poll_until(cluster.find_leader, 25, 0.5):
            log_step(f"no leader for 25 s; starting {LEADER}")
            cluster.start_replicas(LEADER)
        print_events(cluster, REVERTED_HOLDER, '"DISK_')
        return check_sale(cluster, order)


run_scenario(run_test)
