#!/usr/bin/env python3
"""A recovery that is repeated after its winner crashed discards acknowledged sales that six intact disks hold.

All nine replicas are killed under load, and three lose their disks. `sunlog recover` promises to keep the whole log. The
winner is killed when it writes the recovery entry to its feed, and `sunlog recover --confirm` is run again, as documented.
--control: the winner is not killed.
"""
import re

from harness import *

LOST = ["london-2", "virginia-1", "virginia-2"]


def run_recover(cluster, *arguments):
    result = cluster.run_cli("recover", "--dir", cluster.directory, *arguments)
    log_step("recover", *arguments, "->", result.returncode, (result.stdout + result.stderr).strip())
    return result.stdout if result.returncode == 0 else None


def order_seats(cluster, orders):
    """Appends acknowledged orders to orders until a request fails."""
    client_id = Client(cluster, "tokyo-1").client_id
    for sequence in range(1, 150):
        response = cluster.send_request(
            "tokyo-1", "/v1/events/gig/orders", {"client_id": client_id, "sequence": sequence, "buyer": "ada", "count": 1})
        if response["outcome"] != "ok":
            return
        orders.append(response)


def run_test():
    with Cluster(["leader=tokyo-1", "replication_quorum=7"]) as cluster:
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        orders = []
        threads = [threading.Thread(target=order_seats, args=(cluster, orders)) for _ in range(64)]
        for thread in threads:
            thread.start()
            time.sleep(0.013)
        wait_until(lambda: len(orders) > 500, 60, "500 orders")
        cluster.kill_replicas(*cluster.ids)
        for thread in threads:
            thread.join()
        orders = sorted(orders, key=lambda order: order["index"])
        log_step("the last acknowledged order is", orders[-1]["order_id"])
        cluster.wipe_replicas(*LOST)
        cluster.start_replicas(*cluster.ids)
        wait_until(lambda: all("role" in cluster.get_status(replica) for replica in cluster.ids), 120, "the starts")
        plan = wait_until(lambda: run_recover(cluster), 120, "a recovery plan", 1)
        named_index = int(re.search(r"ends at index (\d+)", plan)[1])
        if not IS_CONTROL:
            for replica in cluster.ids:
                cluster.set_disk_fault(replica, KILL, WRITE, f"feed-{time.time_ns() // 1000:019}"[:9])
            run_recover(cluster, "--confirm", "--timeout", 5)
            stopped = wait_until(lambda: [replica for replica in cluster.ids if not cluster.is_running(replica)], 30,
                                 "the winner's exit")
            for replica in cluster.ids:
                cluster.set_disk_fault(replica, NONE)
            log_step("restarting", stopped)
            cluster.start_replicas(*stopped)
            wait_until(lambda: run_recover(cluster), 120, "a second recovery plan", 1)
        run_recover(cluster, "--confirm", "--timeout", 60)
        cluster.wait_until_ready()
        page = cluster.read_with_retries("tokyo-1", "/v1/events/gig/orders?limit=1000")
        require_condition(page["outcome"] == "ok" and not page.get("next_page_token"), f"one page of orders: {str(page)[:300]}")
        kept_ids = {order["order_id"] for order in page["orders"]}
        lost = [order["order_id"] for order in orders if order["index"] <= named_index and order["order_id"] not in kept_ids]
        return lost and f"the first plan kept the log through index {named_index}, but the orders {lost} are lost"


run_scenario(run_test)
