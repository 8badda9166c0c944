#!/usr/bin/env python3
"""A1: HANG-49 remains once a failed ballot has raised the term.

As liveness/slow_gateway_blocks_election.py, but tokyo-2 and virginia-2 die during tokyo-2's ballot, which raises
the term without an entry. --control sends no writes through virginia-1.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script
from links import create_uplink_proxy, print_leader_events

SLOW_ID, DEAD_ID, RESTARTED_IDS = "virginia-1", "virginia-2", ["tokyo-1", "tokyo-2"]


def run_scenario():
    with Cluster(["leader=tokyo-1"]) as cluster:
        proxy = create_uplink_proxy(cluster, [SLOW_ID])
        probe = WriteProbe(cluster, "london-1")
        cluster.settle_leader("tokyo-1")
        cluster.inject_fault("cut", SLOW_ID, "--peers", ",".join([DEAD_ID, *RESTARTED_IDS]))
        cluster.inject_fault("delay", SLOW_ID, "--extra-ms", 500, "--one-way")
        time.sleep(3)
        if not IS_CONTROL:
            OpenLoopWriter(cluster, SLOW_ID, 100, 60_000)
        proxy.set_rate(1)
        time.sleep(3)
        cluster.log_message(f"term {cluster.get_status('london-1').get('term')} before the kill")
        term, deadline = cluster.get_status("seoul-1")["term"], time.monotonic() + 10
        cluster.send_signal(signal.SIGKILL, "tokyo-1")
        while cluster.get_status("seoul-1").get("term", 0) <= term and time.monotonic() < deadline:
            time.sleep(0.005)
        cluster.send_signal(signal.SIGKILL, DEAD_ID, "tokyo-2")
        cluster.inject_fault("restart", *RESTARTED_IDS)
        cluster.wait_until(lambda: all(sum(peer["connected"] for peer in cluster.get_status(name).get("peers", [])) >= 6
                                       for name in RESTARTED_IDS), "7 connected replicas", 90)
        start = time.monotonic()
        cluster.log_message(f"term {cluster.get_status('london-1').get('term')} after the restart")
        while time.monotonic() - start < 25 and not any(
                answer["outcome"] == "ok" for _, _, answer in probe.list_attempts(start, time.monotonic())):
            time.sleep(0.2)
        gap_s = probe.compute_longest_gap(start, time.monotonic())
        print_leader_events(cluster, start)
        cluster.print_statuses()
        return gap_s > 10, f"7 connected replicas took no write for {gap_s:.1f} s"


run_script(run_scenario)
