#!/usr/bin/env python3
"""An operator's change is `superseded` by one that was acknowledged before it was sent.

The leader is isolated. Its successor acknowledges change A (replication_quorum 4). Change B
(replication_quorum 5) is then sent to the former leader, which has not stepped down yet, and the partition is healed.
`--control` sends B to another replica. `--ticket` prepares B there and sends the ticket to the successor, as the CLI does.
`--late-heal` keeps the partition until that step has an answer, and repeats it at the successor if it gave no ticket.
"""

import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, SetupError, run_script

POLICY_PATH = "/v1/admin/policy"
FORMER_LEADER, SUCCESSOR = "tokyo-1", "tokyo-2"


def start_fault(cluster, *arguments):
    return subprocess.Popen(["./sunlog", "cluster", "fault", "--dir", cluster.directory, *arguments], stdout=subprocess.DEVNULL)


def run_round(cluster):
    """Returns the answer to B, or None if the round missed its timing."""
    cluster.wait_until(lambda: all(cluster.get_status(replica_id).get("ready") for replica_id in cluster.ids), "all ready", 90)
    cluster.set_policy(SUCCESSOR, replication_quorum=3)
    cluster.settle_leader(FORMER_LEADER, 2)
    term = cluster.get_status(FORMER_LEADER)["term"]
    isolation = start_fault(cluster, "isolate", FORMER_LEADER)
    deadline = time.monotonic() + 60
    while cluster.get_status(SUCCESSOR).get("term", 0) <= term and time.monotonic() < deadline:
        time.sleep(0.01)
    first = cluster.send_request(SUCCESSOR, POLICY_PATH, {"replication_quorum": 4})
    cluster.log_message(f"A, replication_quorum 4, at {SUCCESSOR}: {first}")
    gateway = "seoul-1" if IS_CONTROL else FORMER_LEADER
    is_on_time = first["outcome"] == "ok" and cluster.get_status(FORMER_LEADER).get("role") == "leader"
    change = {"replication_quorum": 5}
    cluster.log_message(f"sending B, replication_quorum 5, to {gateway}")
    healer = threading.Thread(target=lambda: (isolation.wait(), cluster.inject_fault("heal")))
    heals_late = "--late-heal" in sys.argv
    if not heals_late:
        healer.start()
    if "--ticket" in sys.argv:
        start = time.monotonic()
        second = cluster.send_request(gateway, POLICY_PATH, {**change, "prepare": True})
        if heals_late and second["outcome"] == "unknown":
            second = cluster.send_request(SUCCESSOR, POLICY_PATH, {**change, "prepare": True})
        if "ticket" in second:
            ticket_delay_ms = int(1000 * (time.monotonic() - start))
            second = cluster.send_request(SUCCESSOR, POLICY_PATH, {**change, "ticket": second["ticket"], "ticket_delay_ms": ticket_delay_ms})
    else:
        second = cluster.send_request(gateway, POLICY_PATH, change)
    if heals_late:
        healer.start()
    healer.join()
    cluster.log_message(f"B: {second}")
    return second if is_on_time and (second["outcome"] != "unknown" or second["reason"] == "superseded") else None


def run_scenario():
    with Cluster() as cluster:
        for _ in range(6):
            if answer := run_round(cluster):
                time.sleep(1)
                pin = cluster.get_status(SUCCESSOR)["policy"]["pinned_replication_quorum"]
                return answer["outcome"] != "ok", f"B, the newest change, is {answer.get('reason', 'ok')}; the pin is {pin}, expected 5"
            time.sleep(10)
        raise SetupError("no round sent B within the 2 s before the former leader's step-down, and healed within 5 s")


if __name__ == "__main__":
    run_script(run_scenario)
