#!/usr/bin/env python3
"""A1, B4: an upgraded leader with a slow uplink is never replaced beside e15b2a44.

RELEASED_CHECKOUT starts the cluster, and tokyo-1 is upgraded. Its uplink falls to 4 Mbit/s with fair queueing, while
clients write 0.5 MB/s at seoul-1. --control runs the new build on all replicas.
"""

from slow_links import *


def run_scenario():
    checkout = os.getcwd()
    os.chdir(checkout if IS_CONTROL else os.environ["RELEASED_CHECKOUT"])
    with Cluster() as cluster:
        os.chdir(checkout)
        proxy = links.create_uplink_proxy(cluster, ["tokyo-1"])
        return measure_gaps(cluster, ["tokyo-1"], lambda: proxy.set_rate(4))


run_script(run_scenario)
