#!/usr/bin/env python3
"""O7, O8: a change is `superseded` by one that was acknowledged before it was sent. No clock is changed.

Messages to c-1 are delayed by DELAY_MS, which lowers its cluster time. While c-1 gets a ticket, announcements queue at the leader.
--control adds no delay. Run it in a built checkout, with BASE_PORT set.
"""
import os
import threading
import time

from harness import IS_CONTROL, Cluster, run_script

TOPOLOGY = "regions: {a: 1, b: 1, c: 1}\nrtt_ms: {a: {b: 40, c: 40}, b: {c: 40}}\n"
DELAY_MS = int(os.environ.get("DELAY_MS", 820))
MIN_ANNOUNCER_COUNT = int(os.environ.get("MIN_ANNOUNCER_COUNT", 10))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 6))


def run_scenario():
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster:
        cluster.settle_leader("a-1", 2)
        cluster.set_policy("c-1", read_strategy="quorum")
        if not IS_CONTROL:
            cluster.inject_fault("delay", "a-1", "b-1", "--peers", "c-1", "--one-way", "--extra-ms", DELAY_MS)
        time.sleep(8)

        def announce_sales(number, stopped):
            time.sleep(0.15)  # The earlier change has committed by then.
            while not stopped.is_set():
                cluster.send_request("a-1", "/v1/admin/announce", {"region": "b", "delay_ms": (number + 1) * 3_600_000})

        violation_count = 0
        for round_index in range(ROUND_COUNT):
            # The queue depends on the commit latency, so each round has more announcers.
            announcer_count = MIN_ANNOUNCER_COUNT + 2 * round_index
            stopped = threading.Event()
            announcers = [threading.Thread(target=announce_sales, args=(number, stopped)) for number in range(announcer_count)]
            for announcer in announcers:
                announcer.start()
            earlier = cluster.send_request("a-1", "/v1/admin/policy", {"read_strategy": "leader"})
            start = time.monotonic()
            # Separate steps have separate timeouts. Without ticket_delay_ms, the ticket keeps its latest time.
            later = cluster.send_request("c-1", "/v1/admin/policy", {"read_strategy": "quorum", "prepare": True})
            stopped.set()
            if "ticket" in later:
                later = cluster.send_request("c-1", "/v1/admin/policy", {"read_strategy": "quorum", "ticket": later["ticket"]})
            cluster.log_message(f"earlier: {earlier}; later, after {time.monotonic() - start:.1f} s: {later}")
            violation_count += earlier["outcome"] == "ok" and later.get("reason") == "superseded"
            for announcer in announcers:
                announcer.join()
            cluster.send_request("a-1", "/v1/admin/announce", {"region": "b", "cancel": True})
            time.sleep(0.5)
        return violation_count > 0, f"{violation_count} of {ROUND_COUNT} changes were superseded by an already acknowledged one"


run_script(run_scenario)
