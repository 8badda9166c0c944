#!/usr/bin/env python3
"""O8: the newest change is `superseded`, because the reply to its first step reached the caller 2 s late.

--control omits the delay.
"""
import time

from cluster_harness import IS_CONTROL, Cluster, SetupError, run_script

TOPOLOGY = "regions: {a: 3}\nrtt_ms: {}\n"
POLICY_PATH = "/v1/admin/policy"


def run_scenario():
    with Cluster(["leader=a-1"], TOPOLOGY) as cluster:
        cluster.set_policy("a-2", read_strategy="auto")
        cluster.set_policy("a-2", read_strategy="leader")
        change = {"read_strategy": "quorum"}
        start = time.monotonic()
        ticket = cluster.send_request("a-2", POLICY_PATH, {**change, "prepare": True})["ticket"]
        time.sleep(0 if IS_CONTROL else 2)
        ticket_delay_ms = int(1000 * (time.monotonic() - start))
        answer = cluster.send_request("a-2", POLICY_PATH, {**change, "ticket": ticket, "ticket_delay_ms": ticket_delay_ms})
        is_superseded = answer.get("reason") == "superseded"
        if answer["outcome"] == "unknown" and not is_superseded:
            raise SetupError(f"the change has no outcome: {answer}")
        pin = cluster.get_status("a-1")["policy"]["pinned_read_strategy"]
        expected_pin = "quorum" if answer["outcome"] == "ok" else "leader"
        return is_superseded or pin != expected_pin, f"the newest change got {answer}, and the pin is {pin}"


run_script(run_scenario)
