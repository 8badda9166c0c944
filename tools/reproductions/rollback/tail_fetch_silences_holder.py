#!/usr/bin/env python3
"""An acknowledged sale is lost although its third holder runs, reaches all peers, and has replied to the rolled-back one.

As rollback_with_slow_holder.py, but the holder's link has MBIT_S of bandwidth instead of a delay, and TAIL_KIB of
records commit before the sale. The rolled-back machine reboots, which empties its runtime directory.
--control: no records precede the sale; the rollback and the bandwidth limit remain.
"""
from concurrent.futures import ThreadPoolExecutor

from rollback import *

TAIL_KIB, MBIT_S = int(os.environ.get("TAIL_KIB", 4096)), os.environ.get("MBIT_S", "2")


def run_test():
    with tempfile.TemporaryDirectory() as runtime_directory:
        os.environ["SUNLOG_RUNTIME_DIRECTORY"] = runtime_directory
        with Cluster(["controller=false"]) as cluster:
            client = prepare_event(cluster)
            writers = [] if IS_CONTROL else [Client(cluster, LEADER) for _ in range(TAIL_KIB // 64)]
            time.sleep(2)
            snapshot = take_unexposed_snapshot(cluster)
            isolate_holders(cluster)
            with ThreadPoolExecutor(64) as executor:
                list(executor.map(lambda writer: writer.append_record(65536), writers))
            order = sell_seat(client)
            cluster.kill_replicas(*HOLDERS)
            heal_links(cluster)
            cluster.inject_link_fault("cap", SECOND_HOLDER, "--mbit-s", MBIT_S)
            snapshot.restore_files()
            delete_watermarks(REVERTED_HOLDER)
            cluster.start_replicas(SECOND_HOLDER, REVERTED_HOLDER)
            wait_until(lambda: any(peer["id"] == SECOND_HOLDER and peer["connected"] for peer in
                                   cluster.get_status(REVERTED_HOLDER).get("peers", [])), 30, "the holder's reply", 0.01)
            log_step(f"{REVERTED_HOLDER} is connected to {SECOND_HOLDER}")
            seat = cluster.read_with_retries("london-1", f"/v1/events/gig/seats/{SEAT}", timeout_s=100)
            log_step("read:", seat)
            violation = seat.get("order_id") != order["order_id"] and f"the acknowledged {order['order_id']} is lost"
            if violation:
                time.sleep(5)
                log_step("a new client id:", cluster.send_request("london-1", "/v1/clients", {}))
                log_step("ready replicas:", [replica for replica in cluster.ids if cluster.get_status(replica).get("ready")])
            for replica in (REVERTED_HOLDER, SECOND_HOLDER, *OTHERS):
                print_events(cluster, replica, "DISK_VOUCHED", '"DISK_FLAGGED',
                             "ELECTION_WON", "STEPPED_DOWN", "SLOW", "LOG_TRUNCATED", "lost committed")
            return violation


run_scenario(run_test)
