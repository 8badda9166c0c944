#!/usr/bin/env python3
"""U5: a restored hold loses its time while the restored cluster takes no write yet.

Log time resumes at the first commit (3 replicas), but the first write needs 7 replicas with the state.
The three replicas in Asia have a slow link. --control has no cap.
"""
import os, sys, time
from harness import IS_CONTROL, Session, fill_inventory, find_log_events, log_step, require_condition, run_scenario, run_sunlog, start_cluster


def check_hold(directory, cleanup):
    backup_path = os.path.join(directory, "sale.backup")
    source = start_cluster(directory, cleanup, "--topology", "topologies/three.yaml", name="source")
    fill_inventory(source, 30000)
    session = Session(source, "tokyo-1")
    session.create_event("gala", 10)
    hold = session.require_write("/v1/events/gala/holds", buyer="ada", seats=[0], ttl_s=45)
    source.stop_cluster()
    run_sunlog("backup", backup_path, "--no-feed", "--config", source.get_configuration_path("tokyo-1"))
    # `cluster up` only provides the relay and the configuration files, with a new cluster_id.
    cluster = start_cluster(directory, cleanup)
    cluster.inject_fault("wipe", *cluster.ids)
    if not IS_CONTROL:
        cluster.inject_fault("cap", "tokyo", "seoul", "--mbit-s", 2)
    run_sunlog("restore", backup_path, "--config", cluster.get_configuration_path("virginia-1"))
    cluster.inject_fault("restart", *cluster.ids)
    cluster.wait_until_ready(["virginia-1"])
    hold_path = "/v1/events/gala/holds/" + hold["hold_id"]
    session = Session(cluster, "virginia-1")
    start = time.monotonic()
    log_step("the restored replica is ready:", cluster.send_get("virginia-1", hold_path))
    session.require_write("/v1/log", attempt_count=100000, data="AA==")
    log_step("the first write succeeded after %.0f s" % (time.monotonic() - start))
    response = session.send_write(hold_path + "/purchase", buyer="ada")
    log_step("the purchase at once after it:", response)
    first_index = cluster.send_get("virginia-1", "/v1/log")["truncated_before"]
    for entry in cluster.read_feed("virginia-1", first_index)[0][:9]:
        log_step(entry["index"], entry["log_time_ms"], entry["kind"])
    if response["outcome"] == "ok":
        return []
    require_condition(response["outcome"] == "rejected", str(response))
    return ["the hold expired before the restored cluster took writes: %s" % response]


run_scenario(check_hold)
