#!/usr/bin/env python3
"""`backup --feed-from` an index beyond the log exits with 0, and the archive lacks an acknowledged sale.

The previous backup is an offline one, of a leader that was cut off with uncommitted orders.
--control: that leader takes no order while it is cut off.
"""

import concurrent.futures
import json
import os

from harness import IS_CONTROL, Session, log_step, run_scenario, run_sunlog, start_cluster, wait_until


def build_archive(directory, cleanup):
    cluster = start_cluster(directory, cleanup, "--topology", "topologies/three.yaml", "--set", "controller=false")
    leader = wait_until(cluster.find_leader, "a leader")
    followers = [item for item in cluster.ids if item != leader]
    sessions = [Session(cluster, leader) for _ in range(30)]
    sessions[0].create_event("gig", 100)
    cluster.inject_fault("pause", *followers)
    if not IS_CONTROL:
        with concurrent.futures.ThreadPoolExecutor(len(sessions)) as pool:
            list(pool.map(lambda item: item.send_write("/v1/events/gig/orders", 1, buyer="ada", count=1), sessions))
    cluster.inject_fault("kill", *cluster.ids)
    paths = [os.path.join(directory, "%d.backup" % number) for number in range(3)]
    result = run_sunlog("backup", paths[0], "--json", "--config", cluster.get_configuration_path(leader))
    log_step("offline backup:", result.stdout, result.stderr)
    cluster.inject_fault("restart", *followers)
    cluster.wait_until_ready(followers)
    sale = Session(cluster, followers[0]).require_write("/v1/events/gig/orders", buyer="bob", seats=[0])
    log_step("acknowledged:", sale)
    for path in paths[1:]:
        next_index = json.loads(result.stdout)["index"] + 1
        result = cluster.run_command("backup", path, "--json", "--feed-from", next_index, check=False)
        log_step("--feed-from", next_index, "exited with", result.returncode, result.stdout, result.stderr)
        if result.returncode != 0:
            return []
    archive = "".join(run_sunlog("log", "--backup", path, "--json", check=False).stdout for path in paths)
    return [] if '"bob"' in archive else ["all backups exited with 0, but no feed has %s" % sale["order_id"]]


run_scenario(build_archive)
