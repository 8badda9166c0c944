#!/usr/bin/env python3
"""Upgrades a cluster under load once for each fault, and checks what the old release had stored.

Usage, in the root of this checkout: check_interrupted_restart.py RELEASE_CHECKOUT [REPLICA_COUNT]
It checks orders, kept results, pins and announcements. SEED decides the times of the kills,
FAULTS selects some of the faults, and BASE_PORT moves the ports.
"""

import concurrent.futures
import contextlib
import json
import os
import random
import shutil
import threading
import time

from check_restart import OLD_PROGRAM, Deployment, Writer, create_class_archive
from harness import (SUNLOG, Session, log_step, require_condition, run_scenario, run_sunlog,
                     wait_until)

GENERATOR = random.Random(int(os.environ.get("SEED", "1")))
PINS = {"paused": True, "read_strategy": "quorum", "leader": "a-2"}
SALE_DELAY_MS = 3_600_000
WRITER_COUNT = 3


def kill_replicas(deployment, replica_ids):
    for item in replica_ids:
        deployment.processes[item].kill()
    for item in replica_ids:
        deployment.processes[item].wait()


def kill_old_release(deployment):
    kill_replicas(deployment, deployment.ids)
    deployment.start_replicas(SUNLOG, deployment.ids)


def kill_first_starts(deployment):
    """Kills each start shortly after it has changed the directory, or has begun to serve."""
    deployment.stop_replicas(deployment.ids)
    identity_path = os.path.join(deployment.get_data_directory("a-2"), "identity")
    old_time = os.path.getmtime(identity_path)
    deployment.start_replicas(SUNLOG, deployment.ids)
    wait_until(lambda: os.path.getmtime(identity_path) != old_time, "a new identity", 60, 0.001)
    for max_delay_s in (0.05, 0.5, 1.5):
        time.sleep(GENERATOR.uniform(0, max_delay_s))
        kill_replicas(deployment, deployment.ids)
        deployment.start_replicas(SUNLOG, deployment.ids)
        wait_until(lambda: "term" in deployment.get_status("a-2"), "a status", 60, 0.02)


def omit_leader(deployment):
    """The old leader returns after the others have served without it."""
    deployment.stop_replicas(["a-2"])
    others = [item for item in deployment.ids if item != "a-2"]
    time.sleep(3)
    deployment.stop_replicas(others)
    deployment.start_replicas(SUNLOG, others)
    deployment.wait_until_ready(others)
    Session(deployment, others[0]).create_event("without-a-2", 1)
    deployment.start_replicas(SUNLOG, ["a-2"])


def wipe_leader(deployment):
    kill_replicas(deployment, deployment.ids)
    shutil.rmtree(deployment.get_data_directory("a-2"))
    deployment.start_replicas(SUNLOG, deployment.ids)


def restart_one_by_one(deployment):
    """This is not the procedure: both releases run at the same time."""
    for item in GENERATOR.sample(deployment.ids, len(deployment.ids)):
        deployment.stop_replicas([item])
        deployment.start_replicas(SUNLOG, [item])
        wait_until(lambda: "term" in deployment.get_status(item), "a status")
        time.sleep(2)


def add_settings_to_one_file(deployment):
    """The file of a-3 gets a setting without a pin, and the replicas must still agree."""
    deployment.stop_replicas(deployment.ids)
    with open(deployment.get_configuration_path("a-3")) as configuration_file:
        configuration = json.load(configuration_file)
    configuration["settings"] = {"replication_quorum": min(3, len(deployment.ids) - 1)}
    with open(deployment.get_configuration_path("a-3"), "w") as configuration_file:
        json.dump(configuration, configuration_file)
    deployment.start_replicas(SUNLOG, deployment.ids)


FAULTS = [kill_old_release, kill_first_starts, omit_leader, wipe_leader, restart_one_by_one,
          add_settings_to_one_file]


def send_change(deployment, path, **fields):
    wait_until(lambda: deployment.send_post("a-1", path, fields)["outcome"] == "ok", path)


def list_announcements(deployment):
    """Returns the UTC seconds of the openings."""
    leader = wait_until(deployment.find_leader, "a leader")
    return [time.time() + item["opens_in_ms"] / 1000
            for item in deployment.get_status(leader).get("announcements", [])]


def check_state(deployment, writers, old_policy, old_openings, sent_write):
    violations = ["%s has other orders than those acknowledged" % writer.event_id
                  for writer in writers if writer.read_order_ids() != writer.order_ids]
    policies = [deployment.get_status(item)["policy"] for item in deployment.ids]
    pins = {key: value for key, value in old_policy.items() if value}
    if any(policy != policies[0] for policy in policies) or pins.items() - policies[0].items():
        violations.append("the policies are %s, expected the pins %s" % (policies, pins))
    openings = list_announcements(deployment)
    if len(openings) != len(old_openings) or any(
            abs(new - old) > 2 for new, old in zip(openings, old_openings)):
        violations.append("the openings are %s, expected %s" % (openings, old_openings))
    path, body, response = sent_write
    for item in deployment.ids:
        resent = deployment.send_post(item, path, body)
        if (resent.get("order_id"), resent.get("index")) != (response["order_id"], response["index"]):
            violations.append("a resend through %s returned %s, expected %s" % (item, resent, response))
    return violations


def run_upgrade(directory, cleanup, inject_fault):
    deployment = Deployment(directory)
    cleanup.callback(deployment.kill_replicas)
    deployment.start_replicas(OLD_PROGRAM, deployment.ids)
    deployment.wait_until_ready()
    writers = [Writer(deployment, index) for index in range(WRITER_COUNT)]
    session = Session(deployment, "a-1")
    session.create_event("resent", 10)
    path, fields = "/v1/events/resent/orders", {"buyer": "ada", "count": 1}
    response = session.require_write(path, **fields)
    body = dict(fields, client_id=session.client_id, sequence=session.sequence)
    send_change(deployment, "/v1/admin/policy", **PINS)
    wait_until(lambda: deployment.find_leader() == "a-2", "the pinned leader")
    old_policy, old_openings = deployment.get_status("a-2")["policy"], []
    require_condition(old_policy["pinned_leader"] == "a-2", "the policy is %s" % old_policy)
    # Releases before protocol 3 do not store announcements.
    if deployment.get_status("a-2").get("versions", {}).get("protocol", 0) >= 3:
        send_change(deployment, "/v1/admin/announce", region="a", delay_ms=SALE_DELAY_MS)
        old_openings = wait_until(lambda: list_announcements(deployment), "the announcement")
    stop_event, abort_event = threading.Event(), threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as pool:
        futures = [pool.submit(writer.buy_seats, stop_event, abort_event) for writer in writers]
        try:
            time.sleep(GENERATOR.uniform(1, 3))
            inject_fault(deployment)
            deployment.wait_until_ready()
            time.sleep(2)
            stop_event.set()
            for future in futures:
                future.result(60)
        finally:
            stop_event.set()
            abort_event.set()
    violations = check_state(deployment, writers, old_policy, old_openings, (path, body, response))
    log_step(inject_fault.__name__, sum(len(writer.order_ids) for writer in writers), "orders",
             violations)
    return ["%s: %s" % (inject_fault.__name__, violation) for violation in violations]


def run_upgrades(directory, _):
    run_sunlog("--help", program=OLD_PROGRAM, timeout_s=900)
    create_class_archive(SUNLOG)
    violations = []
    for inject_fault in FAULTS:
        if inject_fault.__name__ in os.environ.get("FAULTS", inject_fault.__name__):
            cluster_directory = os.path.join(directory, inject_fault.__name__)
            os.mkdir(cluster_directory)
            with contextlib.ExitStack() as cleanup:
                violations += run_upgrade(cluster_directory, cleanup, inject_fault)
    return violations


if __name__ == "__main__":
    run_scenario(run_upgrades)
