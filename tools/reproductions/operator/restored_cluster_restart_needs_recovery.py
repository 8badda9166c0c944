#!/usr/bin/env python3
"""A restored cluster sells a seat with 6 voters. A plain restart of all replicas then stops it until `recover`.

The three replicas in Asia have a slow link, so their snapshot transfer takes longer.
A cluster may defer the sale until it has 7 voters, so the restart follows the sale or 20 s of attempts.
--control: the restart comes only after all replicas are ready.
"""

import os
import threading
import time

from harness import (IS_CONTROL, Session, SetupError, fill_inventory, log_step, require_condition, run_scenario,
                     run_sunlog, start_cluster, wait_until)


def attempt_sale(cluster):
    try:
        session = Session(cluster, "virginia-2")
        session.create_event("gig", 10)
        log_step("acknowledged:", session.require_write("/v1/events/gig/orders", buyer="ada", seats=[7]))
    except SetupError as error:
        log_step("no sale:", error)


def restart_cluster(directory, cleanup):
    backup_path = os.path.join(directory, "sale.backup")
    source = start_cluster(directory, cleanup, "--topology", "topologies/three.yaml", name="source")
    fill_inventory(source, 16000)
    source.run_command("backup", backup_path, "--no-feed")
    source.stop_cluster()
    # `cluster up` only provides the relay and the configuration files, with a new cluster_id.
    cluster = start_cluster(directory, cleanup)
    cluster.inject_fault("wipe", *cluster.ids)
    # At the lowest cap, the snapshot of 8 MB takes a minute. The set-up must end before it arrives.
    cluster.inject_fault("cap", "tokyo", "seoul", "--mbit-s", 1)
    run_sunlog("restore", backup_path, "--config", cluster.get_configuration_path("virginia-1"))
    cluster.inject_fault("restart", *cluster.ids)
    wait_until(lambda: all(cluster.get_status(item).get("snapshot_index") for item in cluster.ids[3:]),
               "the snapshot at the 6 fast replicas", 90)
    sale = threading.Thread(target=attempt_sale, args=(cluster,), daemon=True)
    sale.start()
    sale.join(20)
    require_condition(not any(cluster.get_status(item).get("snapshot_index") for item in cluster.ids[:3]),
                      "a slow replica already has the snapshot")
    if IS_CONTROL:
        cluster.inject_fault("heal")
        cluster.wait_until_ready()
    cluster.inject_fault("restart", *cluster.ids)
    cluster.inject_fault("heal")
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        if cluster.find_leader():
            return []
        time.sleep(1)
    log_step({item: cluster.get_status(item).get("snapshot_index") for item in cluster.ids})
    return ["no leader for 60 s with all nine connected: %s" % cluster.get_status("virginia-2")["diagnosis"]["state"]]


run_scenario(restart_cluster)
