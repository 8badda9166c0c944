#!/usr/bin/env python3
"""After Ctrl-C in `init --rotate-ca finish`, a rerun says that the rotation is over, but the old authority stays trusted.

seoul-1 keeps its key and certificate of the old authority. --control: `finish` is not interrupted.
"""

import shutil
import signal
import subprocess
import time

from deployment import Deployment
from harness import IS_CONTROL, SUNLOG, log_step, require_condition, run_scenario, wait_until


def rotate_authority(directory, cleanup):
    cluster = Deployment(directory, cleanup, 3)
    cluster.run_init()
    shutil.copytree(cluster.output_directory / "replicas/seoul-1", cluster.root / "old")
    cluster.run_init("--rotate-ca", "trust")
    cluster.run_init("--rotate-ca", "switch")
    shutil.copy(cluster.output_directory / "client/ca.crt", cluster.root / "old")
    command = subprocess.Popen([SUNLOG, *cluster.get_init_arguments("--rotate-ca", "finish")], stdout=subprocess.DEVNULL,
                               preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    cleanup.callback(command.kill)
    wait_until(lambda: not (cluster.output_directory / "authority/previous.pem").exists(), "the step", 60, 0.001)
    if not IS_CONTROL:
        command.send_signal(signal.SIGINT)
    require_condition((command.wait() == 0) == IS_CONTROL, "init exited with %d" % command.returncode)
    rerun = cluster.run_init("--rotate-ca", "finish", check=False)
    log_step("the rerun exited with", rerun.returncode, rerun.stderr.strip())
    cluster.copy_files()
    shutil.copytree(cluster.root / "old", cluster.root / "etc/seoul-1", dirs_exist_ok=True)
    cluster.load_client_credentials()
    for replica_id in cluster.ids:
        cluster.start_replica(replica_id)
    wait_until(lambda: cluster.get_status("tokyo-1")["outcome"] == "ok", "the start of tokyo-1")
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        if cluster.get_status("tokyo-1").get("ready"):
            return ["the cluster formed with a replica whose certificate is of the removed authority"]
        time.sleep(0.5)
    return []


run_scenario(rotate_authority)
