#!/usr/bin/env python3
"""A restore right after a recovery must start above every index of the recovered cluster.

A restored log that starts below them reissues their ids once it has grown.
RECOVERY_COUNT defaults to 2. --control omits the recoveries.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BASE_PORT = os.environ.get("BASE_PORT", "18000")
os.environ.setdefault("SUNLOG_REPLICA_JAVA_OPTIONS", "-Xmx512m")


def run_sunlog(*arguments, check=True):
    return subprocess.run(["./sunlog", *map(str, arguments)], stdout=subprocess.PIPE, text=True,
                          timeout=240, check=check).stdout


def recover_cluster(cluster):
    for fault in ["wipe", "restart"]:
        run_sunlog("cluster", "fault", fault, "seoul-1", "virginia-1", "--dir", cluster)
    deadline = time.monotonic() + 120
    while not run_sunlog("recover", "--dir", cluster, check=False):
        if time.monotonic() > deadline:
            raise TimeoutError("no recovery was possible within 120 s")
    run_sunlog("recover", "--confirm", "--timeout", 60, "--dir", cluster)


def compare_indexes(directory, cluster):
    """Returns the old cluster's last index, and the restored log's first."""
    run_sunlog("cluster", "up", "--topology", "topologies/three.yaml", "--base-port", BASE_PORT,
               "--dir", cluster)
    run_sunlog("event", "create", "gala", "--section=floor:5", "--dir", cluster)
    run_sunlog("backup", directory / "early.backup", "--dir", cluster)
    for _ in range(0 if "--control" in sys.argv else int(os.environ.get("RECOVERY_COUNT", 2))):
        recover_cluster(cluster)
    run_sunlog("event", "create", "later", "--section=floor:5", "--dir", cluster)
    summary = run_sunlog("backup", directory / "late.backup", "--no-feed", "--json", "--dir", cluster)
    configuration = json.loads((cluster / "config" / "tokyo-1.json").read_text())
    configuration.update(cluster_id="restored", data_directory=str(directory / "restored"))
    (directory / "restored.json").write_text(json.dumps(configuration))
    output = run_sunlog("restore", directory / "early.backup", "--config", directory / "restored.json")
    return json.loads(summary)["index"], int(output.split("continues at index ")[1].split(";")[0])


def run_scenario():
    with tempfile.TemporaryDirectory(prefix="sunlog-recovery-") as name:
        cluster = Path(name) / "cluster"
        try:
            last_index, first_index = compare_indexes(Path(name), cluster)
        except Exception as error:
            traceback.print_exc()
            print(f"SET-UP FAILED: {error}")
            return 2
        finally:
            run_sunlog("cluster", "down", "--dir", cluster, check=False)
    if first_index <= last_index:
        print(f"BUG: the restored log starts {last_index - first_index} indexes before the last id")
        return 1
    print("OK: the bug did not show")
    return 0


if __name__ == "__main__":
    sys.exit(run_scenario())
