#!/usr/bin/env python3
"""`init` accepts settings with which no replica starts, and the refusal names no file or line.

The settings are replication_quorum 3 and min_replication_quorum 4. --control: both are 4.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_scenario, wait_until


def start_with_settings(directory, cleanup):
    cluster = Deployment(directory, cleanup)
    cluster.fields["settings"] = {"replication_quorum": 4 if IS_CONTROL else 3, "min_replication_quorum": 4}
    if cluster.run_init(check=IS_CONTROL).returncode != 0:
        return []
    cluster.copy_files()
    cluster.load_client_credentials()
    cluster.start_replica("tokyo-1")
    process = cluster.processes["tokyo-1"]
    wait_until(lambda: process.poll() or cluster.get_status("tokyo-1")["outcome"] == "ok", "the start or the exit")
    return ["init exited with 0, and serve with: " + cluster.read_log_file("tokyo-1").strip()] if process.poll() else []


run_scenario(start_with_settings)
