#!/usr/bin/env python3
"""O7, O8: a pause of the leader reverses the order of two operators' changes that were submitted far more than 250 ms apart.

Change A (read_strategy quorum) gets its ticket. SEPARATION_S later, change B (read_strategy leader) is submitted while
the leader is paused for PAUSE_S, and is acknowledged. A's second step then arrives; it must be superseded.
The script also sends two changes one after the other, the second during a pause; that one must not be superseded.
Two distant replicas are down, so that the pause causes no election. --control omits the pauses.
"""

import signal
import threading
import time

from cluster_harness import IS_CONTROL, Cluster, SetupError, run_script

POLICY_PATH = "/v1/admin/policy"
SEPARATION_S = 0.9
PAUSE_S = 1.5


def require_ok(response):
    if response["outcome"] != "ok":
        raise SetupError(f"expected the outcome ok: {response}")
    return response


def send_during_leader_pause(cluster, change):
    if not IS_CONTROL:
        cluster.send_signal(signal.SIGSTOP, "tokyo-1")
        threading.Timer(PAUSE_S, cluster.send_signal, (signal.SIGCONT, "tokyo-1")).start()
    return cluster.send_request("tokyo-2", POLICY_PATH, change)


def check_change_order(cluster):
    cluster.inject_fault("kill", "london")
    undone_count = superseded_count = 0
    for _ in range(3):
        cluster.move_leader("tokyo-1")
        time.sleep(3)
        earlier_change = {"read_strategy": "quorum"}
        ticket = require_ok(cluster.send_request("tokyo-2", POLICY_PATH, {**earlier_change, "prepare": True}))["ticket"]
        time.sleep(SEPARATION_S)
        later = require_ok(send_during_leader_pause(cluster, {"read_strategy": "leader"}))
        earlier = cluster.send_request("tokyo-2", POLICY_PATH, {**earlier_change, "ticket": ticket})
        time.sleep(3)
        pinned = cluster.get_status("tokyo-2")["policy"]["pinned_read_strategy"]
        print(f"later change: {later}; earlier change: {earlier}; pinned_read_strategy: {pinned}")
        undone_count += pinned != "leader"

        first = require_ok(cluster.send_request("tokyo-2", POLICY_PATH, {"read_strategy": "lease"}))
        time.sleep(SEPARATION_S)
        second = send_during_leader_pause(cluster, {"read_strategy": "auto"})
        print(f"sequential changes: first {first}; second {second}")
        superseded_count += second.get("reason") == "superseded"
        time.sleep(2)
    return undone_count + superseded_count > 0, (
        f"in 3 rounds, a change undid one submitted {SEPARATION_S} s later {undone_count} times, "
        f"and the latest change was superseded {superseded_count} times")


def run_scenario():
    with Cluster(["leases=true"]) as cluster:
        return check_change_order(cluster)


run_script(run_scenario)
