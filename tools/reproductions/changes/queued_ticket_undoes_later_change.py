#!/usr/bin/env python3
"""O7, O8: while sales are being announced, a change overrides one that was submitted GAP_MS later. There is no fault.

A ticket waits in the leader's queue for the commits of other changes, and is dated after that wait.
--control announces no sales.
"""
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import IS_CONTROL, Cluster, run_script

TOPOLOGY = "regions: {a: 1, b: 1, c: 1}\nrtt_ms: {a: {b: 150, c: 150}, b: {c: 150}}\n"
GAP_S = int(os.environ.get("GAP_MS", "120")) / 1000
ANNOUNCER_COUNT = 0 if IS_CONTROL else int(os.environ.get("ANNOUNCER_COUNT", "8"))
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "25"))


def run_scenario():
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster, ThreadPoolExecutor(ANNOUNCER_COUNT + 1) as executor:
        cluster.settle_leader("a-1")
        stopped = threading.Event()

        def announce_sales(number):
            while not stopped.wait(random.uniform(0, 0.5)):
                cluster.send_request("a-1", "/v1/admin/announce", {"region": "b", "delay_ms": (number + 1) * 3_600_000})

        def pin_strategy(replica_id, strategy):
            return time.monotonic(), cluster.send_request(replica_id, "/v1/admin/policy", {"read_strategy": strategy})

        violation_count = 0
        try:
            for number in range(ANNOUNCER_COUNT):
                executor.submit(announce_sales, number)
            for _ in range(ROUND_COUNT):
                time.sleep(random.uniform(0, 0.3))
                future = executor.submit(pin_strategy, "c-1", "leader")
                time.sleep(GAP_S)
                later_time, later = pin_strategy("a-1", "quorum")
                earlier_time, earlier = future.result()
                gap_s = later_time - earlier_time
                if gap_s > 0.9 * GAP_S and earlier["outcome"] == "ok" and (
                        later.get("reason") == "superseded" or later["outcome"] == "ok" and later["index"] < earlier["index"]):
                    violation_count += 1
                    cluster.log_message(f"earlier: {earlier}; {gap_s * 1000:.0f} ms later: {later}")
        finally:
            stopped.set()
        return violation_count > 0, f"the earlier change won {violation_count} of {ROUND_COUNT} rounds"


run_script(run_scenario)
