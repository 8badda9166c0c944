#!/usr/bin/env python3
"""After an upgrade from cffc894 with a truncated feed and one replica down, backups and feed reads fail.

--control: all replicas start. --nine uses nine replicas instead of three.
CFFC894_CHECKOUT may name a checkout of cffc894. --converted: the build in RELEASED_CHECKOUT, e15b2a44, runs in between.
"""

import base64
import os
import sys
import time

from deployment import Deployment, prepare_released_program
from harness import IS_CONTROL, Session, log_step, require_condition, run_scenario


def upgrade_cluster(directory, cleanup):
    cluster = Deployment(directory, cleanup, 9 if "--nine" in sys.argv else 3)
    cluster.program = prepare_released_program(directory)
    cluster.fields["settings"] = {"log_retention": "16MiB"}
    cluster.start_cluster()
    session = Session(cluster, "tokyo-1")
    session.create_event("gig", 100)
    for _ in range(700):
        session.require_write("/v1/log", data=base64.b64encode(os.urandom(65000)).decode())
    page = cluster.send_get("tokyo-1", "/v1/log?from=1&limit=1")
    require_condition(page.get("reason") == "log_compacted", "the feed is not truncated: %s" % page["outcome"])
    time.sleep(3)
    cluster.stop_cluster()

    # As with default settings, the upgrade raises the size limit to half the volume.
    cluster.program = None
    del cluster.fields["settings"]
    cluster.run_init()
    cluster.copy_files()
    started_ids = cluster.ids if IS_CONTROL else cluster.ids[:-1]
    if "--converted" in sys.argv:
        cluster.program = os.path.join(os.environ["RELEASED_CHECKOUT"], "sunlog")
        for replica_id in started_ids:
            cluster.start_replica(replica_id)
        cluster.wait_until_ready(started_ids, 180)
        time.sleep(3)
        cluster.stop_cluster()
        cluster.program = None
    for replica_id in started_ids:
        cluster.start_replica(replica_id)
    cluster.wait_until_ready(started_ids, 180)
    session.require_write("/v1/events/gig/orders", buyer="ada", seats=[7])
    time.sleep(20)
    violations = []
    status = cluster.get_status("tokyo-1")
    log_step("restart_safe:", status["restart_safe"], "feed:", status["feed"])
    for replica_id in started_ids:
        page = cluster.send_get(replica_id, "/v1/log?limit=1")
        log_step(replica_id, page["outcome"], page.get("message"), page.get("truncated_before"))
        if page["outcome"] != "ok":
            violations.append("GET /v1/log is %s at %s" % (page["outcome"], replica_id))
    result = cluster.run_command("backup", os.path.join(directory, "sale.backup"), check=False)
    if result.returncode != 0:
        violations.append("backup exited with %d: %s" % (result.returncode, result.stderr.strip()))
    return violations


run_scenario(upgrade_cluster)
