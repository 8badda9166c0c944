#!/usr/bin/env python3
"""O8: one operator sends changes strictly in sequence, and the newest is `superseded` when a link's delay rises.

The changes alternate between the leader a-1 and the gateway a-2. The delay from a-1 to a-2 rises by EXTRA_MS (450).
--symmetric splits the delay between both directions. --control adds no delay. TOPOLOGY, LEADER and GATEWAY override the cluster.
"""
import itertools, os, sys, threading, time
from cluster_harness import IS_CONTROL, Cluster, run_script
LEADER, GATEWAY = os.environ.get("LEADER", "a-1"), os.environ.get("GATEWAY", "a-2")

def run_scenario():
    with Cluster(["leader=" + LEADER], os.environ.get("TOPOLOGY", "regions: {a: 3}\nrtt_ms: {}\n")) as cluster:
        cluster.set_policy(GATEWAY, read_strategy="auto")
        time.sleep(4)
        stop_event, answers = threading.Event(), []
        def send_changes():
            for replica_id, value in itertools.cycle([(LEADER, "leader"), (GATEWAY, "quorum")]):
                if stop_event.is_set():
                    return
                answer = cluster.send_request(replica_id, "/v1/admin/policy", {"read_strategy": value})
                if answer["outcome"] != "ok":
                    pin = cluster.get_status(LEADER)["policy"]["pinned_read_strategy"]
                    cluster.log_message(f"{value} at {replica_id}: {answer['reason']}; the previous change got {answers[-1]}; the pin is {pin}")
                answers.append(answer)
        sender = threading.Thread(target=send_changes, daemon=True)
        sender.start()
        for _ in range(4):
            if not IS_CONTROL:
                cluster.inject_fault("delay", LEADER, "--peers", GATEWAY, "--extra-ms", os.environ.get("EXTRA_MS", 450),
                                     *([] if "--symmetric" in sys.argv else ["--one-way"]))
            time.sleep(2.5)
            cluster.inject_fault("heal")
            time.sleep(2.5)
        stop_event.set()
        sender.join()
        superseded_count = sum(answer.get("reason") == "superseded" for answer in answers)
        return superseded_count > 0, f"{superseded_count} of {len(answers)} sequential changes were superseded in 4 rounds"
run_script(run_scenario)
