#!/usr/bin/env python3
"""LOSS-18 again: retention overtakes a backup from a ready replica that is still fetching its feed.

seoul-1's disk is replaced, and `sunlog backup` runs as soon as it is ready. The backup reads the gap
through peers, whose retention does not wait. --control: the backup starts once seoul-1 has its whole feed.
"""
import base64
import os
import threading

os.environ.setdefault("SUNLOG_REPLICA_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1")

from harness import IS_CONTROL, Session, log_step, run_scenario, run_sunlog, start_cluster, wait_until


def write_backup(directory, cleanup):
    cluster = start_cluster(directory, cleanup, "--topology", "topologies/three.yaml",
                            "--set", "log_retention=80MiB", "--set", "leader=tokyo-1")
    stopped, throttled, paused = threading.Event(), threading.Event(), threading.Event()
    cleanup.callback(stopped.set)

    def append_records(is_permanent):
        writer = Session(cluster, "tokyo-1")
        while not stopped.wait(0.03) and (is_permanent or not throttled.is_set()):
            if not paused.is_set():
                writer.send_write("/v1/log", data=base64.b64encode(os.urandom(60000)).decode())

    def get_first_index():
        return cluster.send_get("tokyo-1", "/v1/log?limit=1").get("truncated_before", 1)

    for number in range(12):
        threading.Thread(target=append_records, args=(number < 3,), daemon=True).start()
    wait_until(lambda: get_first_index() > 1, "the first truncation", 240, 1)
    throttled.set()
    cluster.inject_fault("cap", "seoul-1", "--mbit-s", 20)
    violations = []
    for attempt in range(int(os.environ.get("ATTEMPT_COUNT", 3))):
        paused.set()  # Shortens the catch-up of the log on the capped link.
        cluster.inject_fault("wipe", "seoul-1")
        cluster.inject_fault("restart", "seoul-1")
        cluster.wait_until_ready()
        if IS_CONTROL:
            wait_until(lambda: cluster.get_status("seoul-1")["feed"]["complete_copies"] == 3, "the feed", 180, 1)
        paused.clear()
        path = os.path.join(directory, "%d.backup" % attempt)
        log_step("first index:", get_first_index(), cluster.get_status("seoul-1")["feed"])
        backup = run_sunlog("backup", path, "--max-rate", 1, "--endpoints", "127.0.0.1:%d" % (cluster.ports["seoul-1"] - 1), check=False, timeout_s=400)
        log_step("backup:", backup.returncode, backup.stdout.strip(), backup.stderr.strip())
        if backup.returncode != 0:
            violations.append(backup.stderr.strip())
            break
        os.remove(path)
    return violations


run_scenario(write_backup)
