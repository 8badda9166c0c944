#!/usr/bin/env python3
"""Measures which acknowledged sales the one remaining rollback case loses.

A client buys seats without a pause while the three holders are cut off from the other six. All three then die, and
seoul-1 returns on a volume snapshot without its watermark. The script prints the lost sales and the time that they span.
--strict: sets strict_restart. The cluster must answer nothing until a second holder returns, and lose nothing.
--control: the same failures, without the isolation.
"""
from rollback import *

IS_STRICT = "--strict" in sys.argv
MAX_WINDOW_S = 1.25


def buy_seats_until_failure(cluster, client, sales, stop_event):
    """Appends (seat, time of the acknowledgement) to sales."""
    for seat in range(10, 10000):
        client.sequence += 1
        response = cluster.send_request(LEADER, "/v1/events/gig/orders", {
            "client_id": client.client_id, "sequence": client.sequence, "buyer": "ada", "seats": [seat]})
        if response["outcome"] != "ok" or stop_event.is_set():
            return
        sales.append((seat, time.monotonic()))


def sell_seats_and_kill_holders(cluster, client):
    sales, stop_event = [], threading.Event()
    buyer = threading.Thread(target=buy_seats_until_failure, args=(cluster, client, sales, stop_event), daemon=True)
    buyer.start()
    time.sleep(2)
    if not IS_CONTROL:
        cluster.inject_link_fault("isolate", *HOLDERS)
    time.sleep(4)
    stop_event.set()
    cluster.kill_replicas(*HOLDERS)
    buyer.join()
    require_condition(len(sales) > 10, f"only {len(sales)} sales were acknowledged")
    return sales


def run_test():
    with Cluster(["controller=false", f"strict_restart={str(IS_STRICT).lower()}"]) as cluster:
        client = prepare_event(cluster)
        # Otherwise the six expose the snapshot by a later mark.
        cluster.inject_link_fault("cut", REVERTED_HOLDER, "--peers", ",".join(OTHERS))
        require_condition(cluster.find_leader() == LEADER, f"{LEADER} lost its leadership before the sales")
        snapshot = VolumeSnapshot(cluster, REVERTED_HOLDER)
        sales = sell_seats_and_kill_holders(cluster, client)
        heal_links(cluster)
        snapshot.restore_files()
        delete_watermarks(REVERTED_HOLDER)
        cluster.start_replicas(REVERTED_HOLDER)
        if IS_STRICT:
            path = f"/v1/events/gig/seats/{sales[-1][0]}"
            if poll_until(lambda: cluster.send_request("london-1", path)["outcome"] == "ok", 20):
                return "seven replicas answered a read although strict_restart is on"
            log_step(f"no answer for 20 s; starting {SECOND_HOLDER}")
            cluster.start_replicas(SECOND_HOLDER)
        Client(cluster, "london-1").order_seat(1, "bob")
        lost_times = [acknowledged for seat, acknowledged in sales if "order_id" not in
                      cluster.read_with_retries("london-1", f"/v1/events/gig/seats/{seat}")]
        print_events(cluster, REVERTED_HOLDER, '"DISK_', '"COMMIT_')
        if not lost_times:
            log_step(f"all {len(sales)} acknowledged sales survive")
            return None
        window_s = lost_times[-1] - lost_times[0]
        return (f"{len(lost_times)} of {len(sales)} acknowledged sales are lost, which span {window_s:.2f} s"
                + ("" if window_s <= MAX_WINDOW_S else f", more than the documented {MAX_WINDOW_S} s"))


run_scenario(run_test)
