#!/usr/bin/env python3
"""Starts a local cluster on a generated inventory, and measures latency, restarts and a rebuild.

  large_state.py --out DIR --restart london-1 --rebuild london-2 -- --workload workloads/one-sale.yaml

The arguments after -- go to `sunlog bench`, which runs first and writes DIR/bench. The generated
snapshot stays in DIR, and a later run with the same DIR reuses it.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
GENERATOR_CLASS = "io.sunlog.core.execution.StateGenerator"
OPTIONS_VARIABLE = "SUNLOG_REPLICA_JAVA_OPTIONS"
SESSION_COUNT = 1 << 20
READY_TIMEOUT_S = 600
POLL_INTERVAL_S = 0.05
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    """A local cluster whose replicas have a heap of `heap_size`."""

    def __init__(self, directory, topology, heap_size):
        self.directory = directory
        self.topology = topology
        self.heap_size = heap_size

    def __enter__(self):
        self.run_command("cluster", "up", "--topology", self.topology, java_options=f"-Xms{self.heap_size}")
        return self

    def __exit__(self, *_):
        self.run_command("cluster", "down")

    def run_command(self, *arguments, java_options="", stdout=subprocess.DEVNULL):
        inherited_options = os.environ.get(OPTIONS_VARIABLE, "")
        environment = os.environ | {OPTIONS_VARIABLE: f"-Xmx{self.heap_size} {java_options} {inherited_options}"}
        subprocess.run([ROOT / "sunlog", *arguments, "--dir", self.directory], env=environment, stdout=stdout, check=True)

    def read_replicas(self):
        replicas = json.loads((self.directory / "cluster.json").read_text())["replicas"]
        return {replica["id"]: replica for replica in replicas}

    def measure_recovery(self, action, replica_id):
        """Returns the seconds from the restart command that follows `action` until /readyz is 200."""
        self.run_command("cluster", "fault", action, replica_id)
        start_time = time.monotonic()
        self.run_command("cluster", "fault", "restart", replica_id)
        while time.monotonic() - start_time < READY_TIMEOUT_S:
            try:
                fetch_json(self.read_replicas()[replica_id], "/readyz")
                return time.monotonic() - start_time
            except OSError:
                time.sleep(POLL_INTERVAL_S)
        sys.exit(f"{replica_id} is not ready {READY_TIMEOUT_S} s after its restart")


def fetch_json(replica, path):
    with HTTP_OPENER.open(replica["http"] + path, timeout=5) as response:
        return json.load(response)


def generate_snapshot(options, replica_count, term):
    """Returns the directory of the snapshot, which is generated unless it exists."""
    directory = options.out / f"snapshot-{options.seats}-seats-{replica_count}-replicas-term-{term}"
    if directory.exists():
        return directory
    settings = subprocess.run(
        [ROOT / "sunlog", "--version"],
        env=os.environ | {"SUNLOG_JAVA_OPTIONS": "-XshowSettings:properties"},
        capture_output=True,
        text=True,
        check=True,
    ).stderr
    properties = dict(re.findall(r"(\S+) = (.+)", settings))
    programs = Path(properties["java.home"], "bin")
    classes = options.out / "classes"
    class_path = f"{classes}:{Path(properties['java.class.path']).parent}/*"
    source = ROOT / "simulator/src/test/java" / f"{GENERATOR_CLASS.replace('.', '/')}.java"
    subprocess.run([programs / "javac", "-cp", class_path, "-d", classes, source], check=True)
    staging = options.out / "staging"
    shutil.rmtree(staging, ignore_errors=True)
    arguments = map(str, (staging, options.seats, SESSION_COUNT, replica_count, term))
    subprocess.run([programs / "java", f"-Xmx{options.heap}", "-cp", class_path, GENERATOR_CLASS, *arguments], check=True)
    return staging.rename(directory)


def create_data_directories(options, cluster_directory):
    """Forms a new cluster, stops it, and adds a snapshot of its term to each data directory."""
    with Cluster(cluster_directory, options.topology, "128m") as cluster:
        replicas = cluster.read_replicas().values()
        term = max(fetch_json(replica, "/v1/status")["term"] for replica in replicas)
    for file in generate_snapshot(options, len(replicas), term).glob("snapshot-*"):
        for replica in replicas:
            # A replica never modifies a snapshot's files.
            os.link(file, Path(replica["data_dir"], file.name))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR")
    parser.add_argument("--topology", type=Path, default=ROOT / "topologies/paired.yaml", metavar="F")
    parser.add_argument("--seats", type=int, default=21_060_000, help="95%% are sold; default: %(default)s")
    parser.add_argument("--heap", default="3g", help="the heap of each replica; default: %(default)s")
    parser.add_argument("--restart", action="append", default=[], metavar="ID", help="kill and restart this replica")
    parser.add_argument("--rebuild", action="append", default=[], metavar="ID", help="wipe and restart this replica")
    parser.add_argument("bench_arguments", nargs="*")
    return parser.parse_args()


def main():
    options = parse_options()
    # An exception stops the cluster, and the default action of SIGTERM would not.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster_directory = options.out / f"cluster-{time.strftime('%Y%m%d-%H%M%S')}"
    create_data_directories(options, cluster_directory)
    with Cluster(cluster_directory, options.topology, options.heap) as cluster:
        if options.bench_arguments:
            cluster.run_command("bench", *options.bench_arguments, "--out", options.out / "bench", stdout=None)
        for replica_id in options.restart:
            print(f"restart of {replica_id}: {cluster.measure_recovery('kill', replica_id):.1f} s", flush=True)
        for replica_id in options.rebuild:
            print(f"rebuild of {replica_id}: {cluster.measure_recovery('wipe', replica_id):.1f} s", flush=True)
    shutil.rmtree(cluster_directory / "data")
    logs = cluster_directory / "logs"
    snapshot_count = sum(log.read_text().count("SNAPSHOT_SAVED") for log in logs.iterdir())
    print(f"{snapshot_count} snapshots saved; logs: {logs}")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        sys.exit(f"{' '.join(map(str, failure.cmd))} exited with code {failure.returncode}")
