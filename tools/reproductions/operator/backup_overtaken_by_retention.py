#!/usr/bin/env python3
"""Retention deletes feed segments during a backup. It exits with 0, and its feed has a gap.

--control: no write runs during the backup, so retention deletes nothing.
"""

import base64
import json
import os
import threading
import time

from harness import IS_CONTROL, Session, log_step, run_scenario, run_sunlog, start_cluster


def write_backup(directory, cleanup):
    cluster = start_cluster(directory, cleanup, "--topology", "topologies/three.yaml", "--set", "log_retention=32MiB")
    session = Session(cluster, cluster.find_leader())
    stopped = threading.Event()
    cleanup.callback(stopped.set)

    def append_records():
        writer = Session(cluster, session.replica_id)
        while not stopped.wait(0.03):
            writer.send_write("/v1/log", data=base64.b64encode(os.urandom(60000)).decode())

    def get_first_index():
        return max(cluster.send_get(item, "/v1/log?limit=1").get("truncated_before", 1) for item in cluster.ids)

    for _ in range(3):
        threading.Thread(target=append_records, daemon=True).start()
    while get_first_index() <= 1:
        time.sleep(1)
    if IS_CONTROL:
        stopped.set()
        time.sleep(2)
    violations = []
    for attempt in range(6):
        path = os.path.join(directory, "%d.backup" % attempt)
        backup = cluster.run_command("backup", path, "--json", check=False)
        if backup.returncode != 0:
            log_step("backup:", backup.returncode, backup.stderr)
            continue
        export = run_sunlog("log", "--backup", path, "--json", check=False)
        indexes = [json.loads(line).get("index") for line in export.stdout.splitlines()]
        log_step("backup:", backup.stdout.strip(), backup.stderr, "log --backup:", export.returncode,
                 len(indexes), "lines from", indexes[:1], export.stderr.strip())
        if export.returncode != 0:
            violations.append("backup exited with 0, but: " + export.stderr.splitlines()[-1])
        os.remove(path)
    return violations


run_scenario(write_backup)
