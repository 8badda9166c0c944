#!/usr/bin/env python3
"""OTHER-56 returns for 30 to 60 s after each cut of about 1 s of the jittery follower's links. --control: no cut."""
from fault_harness import *

TTL_S = 60
TOPOLOGY = "regions: {tokyo: 2, seoul: 1}\njitter_percent: 100\nrtt_ms: {tokyo: {seoul: 250}}\n"


def run_test():
    with Cluster(settings=["leader=tokyo-1"], topology=TOPOLOGY) as cluster:
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        time.sleep(5)
        client.execute_write("/v1/events/gig/holds", buyer="ana", seats=[0], ttl_s=TTL_S)
        start_time = time.monotonic()
        for _ in range(0 if IS_CONTROL else 2):
            cluster.inject_link_fault("isolate", "seoul-1")
            time.sleep(0.6)
            cluster.inject_link_fault("heal")
            time.sleep(25)
        wait_until(lambda: cluster.send_get("tokyo-1", "/v1/events/gig/seats/0").get("state") == "free", 2 * TTL_S, "the expiry")
        late_s = time.monotonic() - start_time - TTL_S
        log_step(f"late by {late_s:.2f} s")
        return late_s > 0.55 and f"a hold of {TTL_S} s ended {late_s:.2f} s late"


run_scenario(run_test)
