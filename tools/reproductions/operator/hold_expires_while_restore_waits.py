#!/usr/bin/env python3
"""U5: a restored hold loses the time for which the restored replica waits for its peers.

--control starts the peers at once.
"""

import os
import time

from harness import IS_CONTROL, Session, log_step, run_scenario, run_sunlog, start_cluster

TOPOLOGY = ("--topology", "topologies/three.yaml")
WAIT_S = 45
# Covers the time from the first commit to the read.
TOLERANCE_S = 15


def check_hold(directory, cleanup):
    backup_path = os.path.join(directory, "sale.backup")
    source = start_cluster(directory, cleanup, *TOPOLOGY, name="source")
    session = Session(source, "tokyo-1")
    session.create_event("gala", 10)
    hold = session.require_write("/v1/events/gala/holds", buyer="ada", seats=[0], ttl_s=60)
    hold_path = "/v1/events/gala/holds/" + hold["hold_id"]
    source.run_command("backup", backup_path)
    before_s = source.send_get("tokyo-1", hold_path)["expires_in_s"]
    source.stop_cluster()
    # `cluster up` only provides the relay and the configuration files, with a new cluster_id.
    cluster = start_cluster(directory, cleanup, *TOPOLOGY)
    cluster.inject_fault("wipe", *cluster.ids)
    run_sunlog("restore", backup_path, "--config", cluster.get_configuration_path("tokyo-1"))
    if IS_CONTROL:
        cluster.inject_fault("restart", *cluster.ids)
    else:
        cluster.inject_fault("restart", "tokyo-1")
        time.sleep(WAIT_S)
        cluster.inject_fault("restart", *(item for item in cluster.ids if item != "tokyo-1"))
    cluster.wait_until_ready()
    after = cluster.send_get("tokyo-1", hold_path)
    log_step("expires_in_s at the backup: %d; after the restore: %s" % (before_s, after))
    if after.get("expires_in_s", 0) >= before_s - TOLERANCE_S:
        return []
    return ["the hold had %d s left at the backup, and then: %s" % (before_s, after)]


run_scenario(check_hold)
