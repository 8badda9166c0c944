#!/usr/bin/env python3
"""Jitter on one follower's links slows log time, so holds end late. No clock is changed.

Four replicas share a region. The fifth is 200 ms away, with JITTER_PERCENT of jitter.
--control has 2% of jitter. --released runs RELEASED_CHECKOUT.
"""
import os
import sys
import time

from harness import IS_CONTROL, Cluster, run_script

JITTER_PERCENT = 2 if IS_CONTROL else int(os.environ.get("JITTER_PERCENT", 100))
TTL_S = int(os.environ.get("TTL_S", 120))
TOPOLOGY = f"regions: {{a: 4, b: 1}}\njitter_percent: {JITTER_PERCENT}\nrtt_ms:\n  a: {{b: 200}}\n"


def run_scenario():
    if "--released" in sys.argv:
        os.chdir(os.environ["RELEASED_CHECKOUT"])
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster:
        cluster.settle_leader("a-1")
        cluster.create_event("a-1", "gig")
        body = {"client_id": cluster.create_client("a-1"), "sequence": 1, "buyer": "ana", "seats": [0], "ttl_s": TTL_S}
        cluster.wait_until(lambda: cluster.send_request("a-1", "/v1/events/gig/holds", body)["outcome"] == "ok", "the hold")
        start = time.monotonic()
        time.sleep(TTL_S - 1)
        cluster.wait_until(lambda: cluster.send_request("a-1", "/v1/events/gig/seats/0").get("state") == "free", "the expiry", TTL_S)
        late_s = time.monotonic() - start - TTL_S
        return late_s > 0.3 + TTL_S / 500, f"a hold of {TTL_S} s ended {late_s:.2f} s late"


run_script(run_scenario)
