#!/usr/bin/env python3
"""A recovery discards or renumbers the acknowledged sales whose commit the only survivor had not learned.

The leader is 100 ms from the survivor, and all replicas are killed under load. --control: the load ends 2 s earlier.
"""
from harness import *

TOPOLOGY = "regions: {tokyo: 2, seoul: 1}\nrtt_ms: {tokyo: {seoul: 200}}\n"
THREAD_COUNT = 40


def run_test():
    with Cluster(["leader=seoul-1"], topology=TOPOLOGY) as cluster:
        cluster.move_leader("seoul-1")
        Client(cluster, "seoul-1").create_event()
        order_ids_by_seat, stop = {}, threading.Event()

        def sell_seats(offset):
            client_id = Client(cluster, "seoul-1").client_id
            time.sleep(offset * 0.005)
            for seat in range(offset, 1000, THREAD_COUNT):
                order = {"client_id": client_id, "sequence": seat // THREAD_COUNT + 1, "buyer": "ada", "seats": [seat]}
                result = cluster.send_request("seoul-1", "/v1/events/gig/orders", order)
                if result.get("outcome") == "ok":
                    order_ids_by_seat[seat] = result["order_id"]
                if stop.is_set():
                    return

        threads = [threading.Thread(target=sell_seats, args=(offset,)) for offset in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        wait_until(lambda: len(order_ids_by_seat) > 300, 30, "the sales", 0.001)
        if IS_CONTROL:
            stop.set()
            time.sleep(2)
        cluster.kill_replicas(*cluster.ids)
        stop.set()
        for thread in threads:
            thread.join()
        recover_from_replica(cluster, "tokyo-1")

        orders = cluster.read_with_retries("tokyo-1", "/v1/events/gig/orders?limit=1000")["orders"]
        new_ids_by_seat = {order["seats"][0]: order["order_id"] for order in orders}
        seats_by_new_id = {order_id: seat for seat, order_id in new_ids_by_seat.items()}
        moved = [seat for seat, order_id in order_ids_by_seat.items() if new_ids_by_seat.get(seat, order_id) != order_id]
        log_step(len(order_ids_by_seat), "acknowledged sales,", len(moved), "with a new id")
        lost = [seat for seat in order_ids_by_seat if seat not in new_ids_by_seat]
        reissued = [order_id for seat, order_id in order_ids_by_seat.items() if seats_by_new_id.get(order_id, seat) != seat]
        return (lost or moved or reissued) and f"lost seats: {lost}; seats with a new id: {moved}; ids that name another order: {reissued}"


run_scenario(run_test)
