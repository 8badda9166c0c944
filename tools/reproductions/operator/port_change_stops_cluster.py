#!/usr/bin/env python3
"""The documented change of replicas' ports stops all writes before any replica is restarted.

Three of nine ports change in one run of `init`, and the files are copied. --all changes all nine,
and then restarts the first replica. --control: `init` and the copy without an edit.
"""

import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, Session, log_step, run_scenario


def change_ports(directory, cleanup):
    cluster = Deployment(directory, cleanup)
    cluster.fields["settings"] = {"leader": "tokyo-1"}
    cluster.start_cluster()
    session = Session(cluster, "virginia-2")
    session.create_event("gig", 100)
    changed_ids = cluster.ids if "--all" in sys.argv else cluster.ids[:3]
    if not IS_CONTROL:
        for replica_id in changed_ids:
            cluster.peer_ports[replica_id] += 100
    cluster.run_init()
    cluster.copy_files()
    time.sleep(5)
    violations = []
    deadline = time.monotonic() + 30
    while (response := session.send_write("/v1/events/gig/orders", 1, buyer="ada", count=1))["outcome"] != "ok":
        if time.monotonic() > deadline:
            violations.append("no write for 30 s with all nine replicas running: %s" % response)
            break
        time.sleep(0.5)
    log_step({item: cluster.get_status(item).get("not_ready_reason") for item in cluster.ids})
    if "--all" in sys.argv:
        cluster.restart_replica("tokyo-1")
        deadline = time.monotonic() + 40
        while not cluster.get_status("tokyo-1").get("ready") and time.monotonic() < deadline:
            time.sleep(0.5)
        if time.monotonic() >= deadline:
            violations.append("the first replica of the rolling restart is not ready after 40 s")
    return violations


run_scenario(change_ports)
