#!/usr/bin/env python3
"""Crashes all replicas of a cluster at chosen disk operations under load, without any rollback.

A second cluster with the same replica ids shares the runtime directory. Fails if a replica flags its disk, an
acknowledged order is lost, or writes do not resume. SEED and ROUND_COUNT select the run. --control: no crashes.
"""
import itertools
import random

from rollback import *

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 20))
FILE_PATTERNS = ["periodic-metadata", "periodic-metadata", "log-", "synced-tail", ""]
FAILURE_TEXTS = ['"DISK_FLAGGED"', "DISK_COPY", "COMMIT_UNREACHABLE", "reverted with", "lost committed", "cannot keep"]


def buy_seats(cluster, client, seats, orders, stop_event):
    for sequence in itertools.count(1):
        if stop_event.wait(0.02):
            return
        seat = next(seats)
        order = cluster.send_request(client.replica, "/v1/events/gig/orders", {
            "client_id": client.client_id, "sequence": sequence, "buyer": f"b{seat}", "seats": [seat]}, 1.5)
        if order["outcome"] == "ok":
            orders.append((seat, order["order_id"]))


def crash_replicas(cluster, generator):
    """Each replica dies at a write or an fsync, or else by SIGKILL after 3 s."""
    for replica in cluster.ids:
        cluster.set_disk_fault(replica, generator.choice([KILL, POWER_LOSS]), generator.choice([WRITE, SYNC]),
                               generator.choice(FILE_PATTERNS), generator.randint(0, 2))
    poll_until(lambda: not any(map(cluster.is_running, cluster.ids)), 3)
    cluster.kill_replicas(*cluster.ids)
    for replica in cluster.ids:
        cluster.set_disk_fault(replica, NONE)


def list_orders(cluster, replica):
    orders, token = set(), None
    while token != "":
        page = cluster.read_with_retries(
            replica, "/v1/events/gig/orders?limit=1000" + (f"&page_token={token}" if token else ""))
        orders |= {(order["seats"][0], order["order_id"]) for order in page["orders"]}
        token = page.get("next_page_token", "")
    return orders


def run_rounds(cluster, orders):
    generator, seats = random.Random(int(os.environ.get("SEED", 1))), itertools.count()
    for round_number in range(ROUND_COUNT):
        stop_event, earlier_count = threading.Event(), len(orders)
        for replica in cluster.ids:
            threading.Thread(target=buy_seats, daemon=True,
                             args=(cluster, Client(cluster, replica), seats, orders, stop_event)).start()
        wait_until(lambda: len(orders) > earlier_count + 10, 30, "10 more orders")
        if generator.random() < 0.3:
            for path in Path(os.environ["SUNLOG_RUNTIME_DIRECTORY"]).glob("sunlog-*/"):
                path.rename(path.with_name(f"removed-{round_number}"))
        if generator.random() < 0.3:
            stop_event.set()
        time.sleep(generator.random() * 1.5)
        if not IS_CONTROL:
            crash_replicas(cluster, generator)
            if generator.random() < 0.4:
                cluster.start_replicas(*cluster.ids)
                crash_replicas(cluster, generator)
            cluster.start_replicas(*cluster.ids)
        stop_event.set()
        if not poll_until(lambda: cluster.send_request(cluster.ids[0], "/v1/clients", {})["outcome"] == "ok", 60):
            raise OutageError(f"no write for 60 s in round {round_number}")
        log_step(f"round {round_number}: {len(orders)} orders")


def run_test():
    with Cluster(topology=THREE_REPLICAS) as cluster:
        os.environ["BASE_PORT"] = str(int(os.environ["BASE_PORT"]) + 200)
        with Cluster(topology=THREE_REPLICAS) as other_cluster:
            orders = []
            Client(cluster, "tokyo-1").execute_write("/v1/events", event_id="gig", sections=[{"name": "a", "seats": 10**6}])
            run_rounds(cluster, orders)
            other_cluster.kill_replicas(*other_cluster.ids)
            other_cluster.start_replicas(*other_cluster.ids)
            other_cluster.wait_until_ready()
            violations = [line for each in (cluster, other_cluster) for replica in each.ids for text in FAILURE_TEXTS
                          for line in each.find_log_lines(replica, text)[:2]]
            for replica in cluster.ids:
                if lost := set(orders) - list_orders(cluster, replica):
                    violations.append(f"{replica} lacks {len(lost)} of {len(orders)} acknowledged orders")
            return "\n".join(violations)


run_scenario(run_test)
