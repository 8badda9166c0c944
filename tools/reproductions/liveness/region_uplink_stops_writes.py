#!/usr/bin/env python3
"""A1, B4: a leader hands off to the neighbor that has just failed its probe.

Clients write 0.5 MB/s at tokyo-1. The shared uplink of tokyo-1 and tokyo-2 falls to UPLINK_MBIT_S (default 8) with
fair queueing; the link between them stays fast. --control limits only tokyo-1's uplink.
"""

from slow_links import *


def run_scenario():
    with Cluster() as cluster:
        slow_ids = ["tokyo-1"] if IS_CONTROL else ["tokyo-1", "tokyo-2"]
        proxy = links.create_uplink_proxy(cluster, slow_ids)
        return measure_gaps(cluster, slow_ids, lambda: proxy.set_rate(float(os.environ.get("UPLINK_MBIT_S", 8))), "tokyo-1")


run_script(run_scenario)
