#!/usr/bin/env python3
"""A1, B4: in a rolling upgrade, a leader with a slow uplink stays if no probe can pass between its two upgraded peers.

RELEASED_CHECKOUT starts the cluster, and tokyo-1, tokyo-2 and seoul-1 are upgraded. The link between tokyo-2 and seoul-1 is
cut. The uplink of tokyo-1 falls to 4 Mbit/s with fair queueing, while clients write 0.5 MB/s at seoul-1. The 7 replicas
outside Tokyo are fully connected. --control omits the cut; --upgraded runs this build on all replicas.
"""
import sys

from slow_links import *


def run_scenario():
    checkout, is_mixed = os.getcwd(), "--upgraded" not in sys.argv
    os.chdir(os.environ["RELEASED_CHECKOUT"] if is_mixed else checkout)
    with Cluster() as cluster:
        os.chdir(checkout)
        proxy = links.create_uplink_proxy(cluster, ["tokyo-1"])
        for name in ["tokyo-2", "seoul-1"] if is_mixed else []:
            cluster.restart_with_configuration(name, cluster.read_configuration(name))
        if not IS_CONTROL:
            cluster.inject_fault("cut", "tokyo-2", "--peers", "seoul-1")
        return measure_gaps(cluster, ["tokyo-1", "tokyo-2"], lambda: proxy.set_rate(4))


run_script(run_scenario)
