#!/usr/bin/env python3
"""B4: stalls of connected replicas stop writes for over 10 s. Usage: stalls_stop_writes.py all|voter [--control]

all: every replica is stopped for about 2 s after each 0.5 s.
voter: Tokyo dies, and one of the 7 other replicas is stopped for 200 ms after each 8 ms.
--control stops no process.
"""

import os
import signal
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, SetupError, WriteProbe, run_script
from links import print_leader_events

OBSERVATION_S = 25
MAX_GAP_S = 10


def stall_process(pid, stall_ms, run_ms, deadline):
    while time.monotonic() < deadline and not IS_CONTROL:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(stall_ms / 1000)
        os.kill(pid, signal.SIGCONT)
        time.sleep(run_ms / 1000)


def run_scenario():
    case = sys.argv[1]
    with Cluster() as cluster:
        gateways = [name for name in cluster.ids if case == "all" or not name.startswith("tokyo")]
        probes = {name: [WriteProbe(cluster, name, interval_s=0.2 + 0.3 * index) for index in range(4)] for name in gateways}
        cluster.settle_leader("tokyo-1", 15)
        if case == "all":
            stalls = {name: (2200 - 30 * index, 500 + index) for index, name in enumerate(gateways)}
        elif case == "voter":
            cluster.send_signal(signal.SIGKILL, "tokyo-1", "tokyo-2")
            stalls = {"seoul-1": (200, 8)}
        else:
            raise SetupError(f"the case is {case}, expected all or voter")
        start = time.monotonic()
        threads = [threading.Thread(target=stall_process, args=(cluster.get_pid(name), *periods_ms, start + OBSERVATION_S))
                   for name, periods_ms in stalls.items()]
        for thread in threads:
            thread.start()
        time.sleep(OBSERVATION_S)
        end = time.monotonic()
        for thread in threads:
            thread.join()
        print_leader_events(cluster, start)
        gaps = {name: round(min(probe.compute_longest_gap(start, end) for probe in probes[name]), 1) for name in gateways}
        return max(gaps.values()) > MAX_GAP_S, f"longest write gaps: {gaps}"


run_script(run_scenario)
