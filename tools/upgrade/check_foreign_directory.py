#!/usr/bin/env python3
"""Upgrades a cluster in which one directory is of another log with the same cluster id.

Usage, in the root of this checkout: check_foreign_directory.py RELEASE_CHECKOUT [REPLICA_COUNT]
The other log is shorter in one run, and longer in the next. BASE_PORT moves the ports.
"""

import contextlib
import os
import shutil

from check_restart import OLD_PROGRAM, Deployment
from harness import SUNLOG, Session, log_step, run_scenario, run_sunlog

ORDER_COUNT = 20


def write_log(directory, cleanup, buyer, order_count):
    """Returns a stopped deployment of the old release, and its orders."""
    os.mkdir(directory)
    deployment = Deployment(directory)
    cleanup.callback(deployment.kill_replicas)
    deployment.start_replicas(OLD_PROGRAM, deployment.ids)
    deployment.wait_until_ready()
    session = Session(deployment, "a-1")
    session.create_event("concert", order_count)
    orders = [
        (session.require_write("/v1/events/concert/orders", buyer=buyer, count=1)["order_id"], buyer)
        for _ in range(order_count)]
    deployment.stop_replicas(deployment.ids)
    return deployment, orders


def read_orders(deployment, replica_id):
    response = deployment.send_get(replica_id, "/v1/events/concert/orders")
    return [(order["order_id"], order["buyer"]) for order in response["orders"]]


def run_upgrade(directory, cleanup, foreign_order_count):
    foreign, _ = write_log(directory + "-foreign", cleanup, "eve", foreign_order_count)
    deployment, orders = write_log(directory, cleanup, "ada", ORDER_COUNT)
    foreign_id, own_ids = deployment.ids[0], deployment.ids[1:]
    data_directory = deployment.get_data_directory(foreign_id)
    shutil.rmtree(data_directory)
    os.rename(foreign.get_data_directory(foreign_id), data_directory)
    # A reboot removes the watermarks, which would also expose the shorter log.
    shutil.rmtree(os.path.join(directory, "runtime"))
    os.mkdir(os.path.join(directory, "runtime"))

    deployment.start_replicas(SUNLOG, deployment.ids)
    deployment.wait_until_ready(own_ids)
    deployment.processes[foreign_id].wait(60)
    line = deployment.find_log_line(foreign_id, "fenced")
    log_step(line)
    shutil.rmtree(data_directory)
    deployment.start_replicas(SUNLOG, [foreign_id])
    deployment.wait_until_ready()
    return ([] if line else [foreign_id + " was not fenced"]) + [
        item + " has other orders than those acknowledged"
        for item in deployment.ids if read_orders(deployment, item) != orders]


def run_upgrades(directory, _):
    run_sunlog("--help", program=OLD_PROGRAM, timeout_s=900)
    violations = []
    for order_count in (ORDER_COUNT // 2, ORDER_COUNT * 2):
        with contextlib.ExitStack() as cleanup:
            violations += run_upgrade(os.path.join(directory, str(order_count)), cleanup, order_count)
    return violations


if __name__ == "__main__":
    run_scenario(run_upgrades)
