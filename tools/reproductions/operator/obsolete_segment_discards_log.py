#!/usr/bin/env python3
"""An obsolete log segment, wholly before the snapshot, makes a start delete the intact log after the snapshot.

The data directories are moved with two passes of `cp -a`: one while the cluster runs, one after it has stopped.
--bit-flip: no copy; instead one bit changes in each replica's oldest segment, before the snapshot.
--control: only the second pass, or no changed bit. --nine uses nine replicas instead of three.
"""

import base64
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import (IS_CONTROL, Session, find_log_events, log_step, require_condition, run_scenario, run_sunlog,
                     start_cluster, wait_until)

IS_BIT_FLIP = "--bit-flip" in sys.argv


def list_segments(directory):
    return sorted(Path(directory).glob("log-*[0-9]"))


def move_directories(directory, cleanup):
    cluster = start_cluster(directory, cleanup, *([] if "--nine" in sys.argv else ["--topology", "topologies/three.yaml"]))
    data, destination = Path(cluster.directory, "data"), Path(directory, "destination")
    session = Session(cluster, wait_until(cluster.find_leader, "a leader"))
    session.create_event("gig", 100)
    if not IS_CONTROL and not IS_BIT_FLIP:
        subprocess.run(["cp", "-aT", data, destination])
    while any(list_segments(data / item)[0].name.endswith("0001") for item in cluster.ids):
        session.require_write("/v1/log", data=base64.b64encode(os.urandom(65000)).decode())
    time.sleep(2)
    sale = session.require_write("/v1/events/gig/orders", buyer="ada", seats=[7])
    log_step("acknowledged:", sale)
    time.sleep(3)
    cluster.stop_cluster()
    if not IS_BIT_FLIP:
        subprocess.run(["cp", "-aT", data, destination], check=True)
        data.rename(Path(directory, "source"))
        destination.rename(data)
    elif not IS_CONTROL:
        for replica_id in cluster.ids:
            with open(list_segments(data / replica_id)[0], "r+b") as segment:
                os.pwrite(segment.fileno(), bytes([os.pread(segment.fileno(), 1, 500000)[0] ^ 1]), 500000)
    report = run_sunlog("log", "--data-directory", data / "tokyo-1", "--json", "--limit", 1, check=False)
    log_step(json.loads(report.stdout.splitlines()[0]))
    log_step("segments before the start:", [path.name[-2:] for path in list_segments(data / "tokyo-1")])
    start = subprocess.Popen(["./sunlog", "cluster", "up", "--dir", cluster.directory, "--base-port",
                              str(cluster.base_port)], stdout=subprocess.DEVNULL)
    cleanup.callback(start.kill)

    def needs_recovery():
        return cluster.send_post("tokyo-1", "/v1/admin/recover", {}).get("text")

    report = wait_until(lambda: start.poll() == 0 or needs_recovery(), "the start", 120, 1)
    log_step("segments after the start:", [path.name[-2:] for path in list_segments(data / "tokyo-1")])
    log_step(*find_log_events(cluster, "tokyo-1", "DISK_FLAGGED", "DISK_COPY_DETECTED"))
    if report is not True:
        log_step(report)
        wait_until(lambda: cluster.run_command("recover", "--confirm", check=False).returncode == 0
                   or cluster.find_leader(), "the recovery")
    require_condition(start.wait() == 0, "cluster up failed")
    second_sale = Session(cluster, "tokyo-1").send_write("/v1/events/gig/orders", buyer="bob", seats=[7])
    log_step("second sale:", second_sale)
    return ["%s is lost, and seat 7 was sold again" % sale["order_id"]] if second_sale["outcome"] == "ok" else []


run_scenario(move_directories)
