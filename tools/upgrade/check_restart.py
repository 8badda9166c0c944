#!/usr/bin/env python3
"""Upgrades a cluster under load as docs/upgrades.md describes, and measures the write gap.

Usage, in the root of this checkout: check_restart.py RELEASE_CHECKOUT [REPLICA_COUNT]
It fails if an acknowledged order is lost or repeated, if writes pause for 10 s, or if the two
releases accept each other's connections or the older one an upgraded directory.
Give it a core for each replica. BASE_PORT moves the ports.
"""

import concurrent.futures
import glob
import json
import os
import shutil
import subprocess
import sys
import threading
import time

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "..", "reproductions", "upgrade"))
from harness import (BASE_PORT, SUNLOG, Cluster, Session, log_step, require_condition,
                     run_scenario, run_sunlog, wait_until)

OLD_PROGRAM = os.path.join(sys.argv[1], "sunlog")
REPLICA_COUNT = int(sys.argv[2]) if len(sys.argv) > 2 else 9
MAX_GAP_S = 10
LOAD_DURATION_S = 10
WRITER_COUNT = 18
SEAT_COUNT = 100_000


class Deployment(Cluster):
    """Replicas that each run `sunlog serve`. Their configuration files never change."""

    def __init__(self, directory):
        super().__init__(directory)
        self.ids = ["a-%d" % (index + 1) for index in range(REPLICA_COUNT)]
        self.ports = {item: BASE_PORT + 3 * index + 2 for index, item in enumerate(self.ids)}
        self.processes = {}
        for name in ("config", "logs", "runtime"):
            os.mkdir(os.path.join(directory, name))
        replicas = [{"id": item, "region": "a", "peer": self.get_address(item, "peer")}
                    for item in self.ids]
        for item in self.ids:
            with open(self.get_configuration_path(item), "w") as configuration_file:
                json.dump({"cluster_id": "upgrade", "replica_id": item, "replicas": replicas,
                           "data_directory": self.get_data_directory(item),
                           "listen": {name: self.get_address(item, name)
                                      for name in ("peer", "grpc", "http")}}, configuration_file)

    def get_address(self, replica_id, name):
        return "127.0.0.1:%d" % (self.ports[replica_id] - ("http", "grpc", "peer").index(name))

    def start_replicas(self, program, replica_ids):
        environment = {"SUNLOG_JAVA_OPTIONS": "-Xmx512m", **os.environ,
                       "SUNLOG_RUNTIME_DIRECTORY": os.path.join(self.directory, "runtime")}
        for item in replica_ids:
            with open(os.path.join(self.directory, "logs", item + ".log"), "w") as log_file:
                self.processes[item] = subprocess.Popen(
                    [program, "serve", "--config", self.get_configuration_path(item)],
                    stdout=log_file, stderr=log_file, env=environment)

    def stop_replicas(self, replica_ids):
        for item in replica_ids:
            self.processes[item].terminate()
        for item in replica_ids:
            self.processes[item].wait(60)

    def kill_replicas(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def find_log_line(self, replica_id, text):
        return next((line for line in self.read_log_file(replica_id).splitlines() if text in line),
                    None)


class Writer:
    """Buys the seats of its own event in order, and resends each order until it has an outcome."""

    def __init__(self, deployment, index):
        self.event_id = "event-%d" % index
        self.session = Session(deployment, deployment.ids[index % REPLICA_COUNT])
        self.session.create_event(self.event_id, SEAT_COUNT)
        self.order_ids = []
        self.acknowledgement_times = []

    def buy_seats(self, stop_event, abort_event):
        session = self.session
        while not stop_event.is_set() and len(self.order_ids) < SEAT_COUNT:
            session.sequence += 1
            body = {"client_id": session.client_id, "sequence": session.sequence, "buyer": "ada",
                    "seats": [len(self.order_ids)]}
            while True:
                response = session.cluster.send_post(
                    session.replica_id, "/v1/events/%s/orders" % self.event_id, body)
                if response["outcome"] not in ("unknown", "unreachable") or abort_event.wait(0.05):
                    break
            require_condition(response["outcome"] == "ok", "%s returned %s" % (body, response))
            self.order_ids.append(response["order_id"])
            self.acknowledgement_times.append(time.monotonic())

    def compute_longest_gap_s(self):
        times = self.acknowledgement_times
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def read_order_ids(self):
        order_ids, query = [], ""
        while True:
            page = self.session.cluster.send_get(
                self.session.replica_id, "/v1/events/%s/orders%s" % (self.event_id, query))
            require_condition(page["outcome"] == "ok", "the orders returned %s" % page)
            order_ids += [order["order_id"] for order in page["orders"]]
            if not page.get("next_page_token"):
                return order_ids
            query = "?page_token=" + page["next_page_token"]


def upgrade_under_load(deployment, writers):
    stop_event, abort_event = threading.Event(), threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(writers)) as pool:
        futures = [pool.submit(writer.buy_seats, stop_event, abort_event) for writer in writers]
        try:
            time.sleep(LOAD_DURATION_S)
            run_sunlog("backup", os.path.join(deployment.directory, "backup"), "--endpoints",
                       deployment.get_address("a-1", "grpc"), program=OLD_PROGRAM)
            log_step("stopping all replicas")
            deployment.stop_replicas(deployment.ids)
            log_step("starting this release")
            deployment.start_replicas(SUNLOG, deployment.ids)
            deployment.wait_until_ready()
            log_step("all replicas are ready")
            time.sleep(LOAD_DURATION_S)
            stop_event.set()
            for future in futures:
                future.result(60)
        finally:
            stop_event.set()
            abort_event.set()


def check_orders(deployment, writers):
    violations = ["%s has other orders than those acknowledged" % writer.event_id
                  for writer in writers if writer.read_order_ids() != writer.order_ids]
    order_ids = sorted(order_id for writer in writers for order_id in writer.order_ids)
    results = [entry["write"]["result"] for entry in deployment.read_feed("a-1")[0]
               if entry["kind"] == "write"]
    if sorted(result["order_id"] for result in results if "order_id" in result) != order_ids:
        violations.append("the feed has other orders than those acknowledged")
    gap_s = max(writer.compute_longest_gap_s() for writer in writers)
    log_step("%d orders, longest write gap %.1f s" % (len(order_ids), gap_s))
    if gap_s >= MAX_GAP_S:
        violations.append("the write gap is %.1f s, expected under %d s" % (gap_s, MAX_GAP_S))
    return violations


def check_refusals(deployment):
    """Starts the older release on an upgraded directory, and then on an empty one."""
    replica_id = deployment.ids[-1]
    deployment.stop_replicas([replica_id])
    deployment.start_replicas(OLD_PROGRAM, [replica_id])
    exit_code = deployment.processes[replica_id].wait(60)
    message = deployment.find_log_line(replica_id, "has format version")
    log_step("on an upgraded directory:", message)
    violations = [] if exit_code and message else ["the older release named no format version"]
    shutil.rmtree(deployment.get_data_directory(replica_id))
    deployment.start_replicas(OLD_PROGRAM, [replica_id])
    for item in (replica_id, "a-1"):
        log_step(item, wait_until(lambda: deployment.find_log_line(item, "protocol versions"),
                                  "a refused connection in the log of " + item))
    if deployment.get_status(replica_id).get("ready"):
        violations.append("the older release is ready")
    deployment.stop_replicas([replica_id])
    deployment.start_replicas(SUNLOG, [replica_id])
    deployment.wait_until_ready()
    return violations


def create_class_archive(program):
    """Also builds the checkout. Its archive is beside the jars of the latest build."""
    run_sunlog("serve", "--help", program=program, timeout_s=900)
    builds = glob.glob(os.path.join(os.path.dirname(program), ".sunlog-builds", "*-cli"))
    pattern = os.path.join(max(builds, key=os.path.getmtime), "*.jsa")
    wait_until(lambda: glob.glob(pattern), "the class archive of " + program, 300)


def run_upgrade(directory, cleanup):
    for program in (OLD_PROGRAM, SUNLOG):
        create_class_archive(program)
    deployment = Deployment(directory)
    cleanup.callback(deployment.kill_replicas)
    deployment.start_replicas(OLD_PROGRAM, deployment.ids)
    deployment.wait_until_ready()
    writers = [Writer(deployment, index) for index in range(WRITER_COUNT)]
    upgrade_under_load(deployment, writers)
    return check_orders(deployment, writers) + check_refusals(deployment)


if __name__ == "__main__":
    run_scenario(run_upgrade)
