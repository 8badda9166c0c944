#!/usr/bin/env python3
"""Kills all replicas under load, recovers from one disk, and kills replicas during that recovery.

Every write that the survivor held must keep its effect and its id, and no id may name another seat.
Usage: check_interrupted_recoveries.py [SEED [ROUND_COUNT]]
"""
import random
import re
from dataclasses import dataclass

from harness import *

TOPOLOGY = "regions: {tokyo: 2, seoul: 1}\nrtt_ms: {tokyo: {seoul: 60}}\n"
THREAD_COUNT = 16
SEATS_PER_ROUND = 800
EVENT_PATH = "/v1/events/gig"
OPERATION_LISTS = [["hold", "extend", "purchase"], ["hold", "purchase", "refund", "order"],
                   ["hold", "release", "hold"], ["order", "refund"], ["order"]]


@dataclass
class Write:
    operation: str
    response: dict


def sell_seats(cluster, replica, seats, writes_by_seat, stop):
    """Records each seat's writes. Only the last write of a thread can have an unknown outcome."""
    client_id, sequence = Client(cluster, replica).client_id, 0
    for seat in seats:
        last = {}
        for operation in OPERATION_LISTS[seat % len(OPERATION_LISTS)]:
            sequence += 1
            body = {"client_id": client_id, "sequence": sequence, "buyer": "ada"}
            if operation in ("hold", "order"):
                path, body["seats"] = f"/{operation}s", [seat]
            elif operation == "refund":
                path = f"/orders/{last['order_id']}/refund"
            else:
                path = f"/holds/{last['hold_id']}/{operation}"
            last = cluster.send_request(replica, EVENT_PATH + path, body)
            writes_by_seat.setdefault(seat, []).append(Write(operation, last))
            if last["outcome"] != "ok" or stop.is_set():
                return


def recover_with_kills(cluster, survivor, generator):
    """Returns the last index of the surviving log."""
    cluster.wipe_replicas(*[replica for replica in cluster.ids if replica != survivor])
    cluster.start_replicas(*cluster.ids)
    report = wait_until(lambda: re.search(r"ends at index (\d+)", cluster.run_cli(
        "recover", "--dir", cluster.directory).stdout), 90, "the report of recover", 0.5)
    term = cluster.read_with_retries(survivor, "/v1/status")["term"]
    confirmation = threading.Thread(target=cluster.run_cli, args=(
        "recover", "--confirm", "--timeout", 5, "--dir", cluster.directory))
    confirmation.start()
    poll_until(lambda: cluster.get_status(survivor).get("term", 0) > term, 20, 0.002)
    delay_s = generator.uniform(0, 0.6)
    time.sleep(delay_s)
    victims = generator.choice([[survivor], [survivor], cluster.ids, [generator.choice(cluster.ids)]])
    cluster.kill_replicas(*victims)
    cluster.start_replicas(*victims)
    confirmation.join()
    log_step(f"killed {victims} {delay_s:.2f} s into the recovery")

    def complete_recovery():
        statuses = [cluster.get_status(replica) for replica in cluster.ids]
        if statuses[0].get("diagnosis", {}).get("state") == "needs_recovery":
            cluster.run_cli("recover", "--confirm", "--timeout", 10, "--dir", cluster.directory)
        return all(status.get("ready") for status in statuses)
    wait_until(complete_recovery, 90, "the end of the recovery", 0.5)
    return int(report[1])


def read_ids_by_seat(cluster, replica):
    ids_by_seat = {}
    for kind in ("hold", "order"):
        query = ""
        while query is not None:
            page = cluster.read_with_retries(replica, f"{EVENT_PATH}/{kind}s?limit=1000{query}")
            ids_by_seat |= {item["seats"][0]: item[f"{kind}_id"] for item in page.get(f"{kind}s", [])}
            query = f"&page_token={page['next_page_token']}" if page.get("next_page_token") else None
    return ids_by_seat


def list_allowed_ids(writes, last_index):
    """Returns patterns of the ids that the seat may have, with "" for a free seat."""
    patterns = {""}
    for write in writes:
        kind = {"hold": "hold", "extend": "hold", "purchase": "order", "order": "order"}.get(write.operation)
        if write.response["outcome"] in ("unknown", "unreachable"):
            if write.operation != "extend":
                patterns.add(kind[0] + r"\d+" if kind else "")
        elif write.response["outcome"] != "ok":
            return set()
        elif write.response["index"] <= last_index:
            patterns = {write.response[f"{kind}_id"] if kind else ""}
    return patterns


def run_test():
    seed, round_count = map(int, (sys.argv[1:] + ["1", "4"][len(sys.argv) - 1:]))
    generator, seats_by_issued_id, earlier_ids = random.Random(seed), {}, {}
    with Cluster(topology=TOPOLOGY) as cluster:
        Client(cluster, "tokyo-1").create_event()
        for first_seat in range(0, round_count * SEATS_PER_ROUND, SEATS_PER_ROUND):
            writes_by_seat, stop = {}, threading.Event()
            threads = [threading.Thread(target=sell_seats, args=(
                cluster, cluster.ids[offset % 3], range(first_seat + offset, first_seat + SEATS_PER_ROUND, THREAD_COUNT),
                writes_by_seat, stop)) for offset in range(THREAD_COUNT)]
            for thread in threads:
                thread.start()
            seat_count = generator.randrange(100, 400)
            wait_until(lambda: len(writes_by_seat) > seat_count, 60, "the sales", 0.001)
            cluster.kill_replicas(*cluster.ids)
            stop.set()
            for thread in threads:
                thread.join()
            last_index = recover_with_kills(cluster, generator.choice(cluster.ids), generator)

            ids_by_seat = read_ids_by_seat(cluster, generator.choice(cluster.ids))
            answers = [(seat, write.response) for seat, writes in writes_by_seat.items() for write in writes]
            issued = [(answer.get("order_id") or answer["hold_id"], seat) for seat, answer in answers if answer["outcome"] == "ok"]
            log_step(len(issued), "acknowledged writes")
            if renumbered := [value for value in ids_by_seat.values() if int(value[1:]) > last_index]:
                return f"the ids {renumbered} are new; the log ended at {last_index}"
            for seat, writes in writes_by_seat.items():
                if not any(re.fullmatch(pattern, ids_by_seat.get(seat, "")) for pattern in list_allowed_ids(writes, last_index)):
                    return f"seat {seat} has {ids_by_seat.get(seat)} after {writes}; the log ended at {last_index}"
            for issued_id, seat in issued + [(value, seat) for seat, value in ids_by_seat.items()]:
                if seats_by_issued_id.setdefault(issued_id, seat) != seat:
                    return f"{issued_id} names the seats {seat} and {seats_by_issued_id[issued_id]}"
            if changed := [seat for seat, value in earlier_ids.items() if ids_by_seat.get(seat) != value]:
                return f"the orders of earlier rounds have changed for the seats {changed}"
            earlier_ids = {seat: value for seat, value in ids_by_seat.items() if value[0] == "o"}


run_scenario(run_test)
