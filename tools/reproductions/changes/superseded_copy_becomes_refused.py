#!/usr/bin/env python3
"""O8: the first copy of a change is `superseded`; an identical resend is `refused`, with the advice to repeat it.

Step 1 of the earlier change reaches the replica 2 s late, and a later change is acknowledged meanwhile.
--control delays step 2 instead, so that ticket_delay_ms is small.
"""
import time
from cluster_harness import IS_CONTROL, Cluster, SetupError, run_script
POLICY_PATH = "/v1/admin/policy"

def run_scenario():
    with Cluster(["leader=a-1"], "regions: {a: 3}\nrtt_ms: {}\n") as cluster:
        cluster.set_policy("a-2", read_strategy="auto")
        change = {"read_strategy": "quorum"}
        def run_later_change():
            time.sleep(1)
            cluster.set_policy("a-3", read_strategy="leader")
            time.sleep(1)
        start = time.monotonic()
        if not IS_CONTROL:
            run_later_change()
        ticket = cluster.send_request("a-2", POLICY_PATH, {**change, "prepare": True})["ticket"]
        body = {**change, "ticket": ticket, "ticket_delay_ms": int(1000 * (time.monotonic() - start))}
        if IS_CONTROL:
            run_later_change()
        reasons = []
        for _ in range(3):
            answer = cluster.send_request("a-2", POLICY_PATH, body)
            print(answer)
            reasons.append(answer.get("reason"))
            time.sleep(1.5)
        if reasons[0] != "superseded":
            raise SetupError(f"the first copy got {reasons[0]}, expected superseded")
        return len(set(reasons)) > 1, f"identical copies got {reasons}"
run_script(run_scenario)
