#!/usr/bin/env python3
"""Starts a local cluster on a generated inventory, and measures latency, restarts, backups and recovery.

  large_state.py --out DIR --restart london-1 --rebuild london-2 -- --workload workloads/one-sale.yaml

The arguments after -- go to `sunlog bench`, which runs first and writes DIR/cluster-*/bench. The generated
snapshot stays in DIR, and a later run with the same DIR reuses it.
"""

import argparse
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.parse
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
GENERATOR_CLASS = "io.sunlog.core.execution.StateGenerator"
OPTIONS_VARIABLE = "SUNLOG_REPLICA_JAVA_OPTIONS"
READY_TIMEOUT_S = 600
POLL_INTERVAL_S = 0.05
# StateGenerator repeats one event of 60,000 seats and 30 of 2,000.
GROUP_SEATS = 120_000
GROUP_EVENTS = 31
OLD_THREAD_COUNT = 16
STALE_READ = "max_staleness_ms=60000"
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    """A local cluster whose replicas have a heap of `heap_size`."""

    def __init__(self, directory, options, heap_size, *up_arguments):
        self.directory = directory
        self.heap_size = heap_size
        self.up_arguments = ["--topology", options.topology, *up_arguments]
        if options.base_port:
            self.up_arguments += ["--base-port", str(options.base_port)]

    def __enter__(self):
        self.run_command("cluster", "up", *self.up_arguments, java_options=f"-Xms{self.heap_size}")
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

    def drop_page_cache(self):
        for file in self.directory.glob("data/*/snapshot-data-*[0-9]"):
            with open(file) as stream:
                os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def read_cpu_seconds(self):
        fields = [Path(f"/proc/{replica['pid']}/stat").read_text().split() for replica in self.read_replicas().values()]
        return sum(int(field[13]) + int(field[14]) for field in fields) / os.sysconf("SC_CLK_TCK")

    def find_leader(self):
        replicas = self.read_replicas()
        return replicas[fetch_json(next(iter(replicas.values())), "/v1/status")["leader"]]

    def summarize_events(self, options):
        """Returns the seat counts of a fixed sample of the generated events."""
        generator = random.Random(1)
        paths = [f"/v1/events/{pick_event(generator, options)}" for _ in range(200)]
        leader = self.find_leader()
        return [(event["free"], event["sold"]) for event in (fetch_json(leader, path) for path in paths)]

    def measure_recovery(self, action, replica_id):
        """Returns the seconds from the restart command that follows `action` until /readyz is 200."""
        self.run_command("cluster", "fault", action, replica_id)
        self.drop_page_cache()
        start_time = time.monotonic()
        self.run_command("cluster", "fault", "restart", replica_id)
        return self.wait_until_ready(replica_id, start_time)

    def wait_until_ready(self, replica_id, start_time):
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


def pick_event(generator, options):
    """Picks a generated event with a probability that is proportional to its seats."""
    first_number = GROUP_EVENTS * generator.randrange(options.seats // GROUP_SEATS)
    return f"past-{first_number + (0 if generator.random() < 0.5 else generator.randrange(1, GROUP_EVENTS))}"


def send_old_requests(replica, options, interval_s, write_share, is_done):
    """Lists an order of, or sells a seat of, a random old event."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(replica["http"]).netloc, timeout=30)

    def send_request(method, path, body=None):
        connection.request(method, path, body and json.dumps(body), {"Content-Type": "application/json"} if body else {})
        return json.load(connection.getresponse())

    generator = random.Random()
    client_id = send_request("POST", "/v1/clients")["client_id"]
    sequence = 0
    due_time = time.monotonic()
    while not is_done():
        due_time += interval_s * generator.expovariate(1)
        time.sleep(max(0, due_time - time.monotonic()))
        path = f"/v1/events/{pick_event(generator, options)}/orders"
        if generator.random() < write_share:
            sequence += 1
            answer = send_request("POST", path, {"client_id": client_id, "sequence": sequence, "buyer": "late", "count": 1})
        else:
            answer = send_request("GET", path + "?limit=1")
        if answer["outcome"] != "ok":
            print(f"{path}: {answer}", file=sys.stderr)


def find_old_order(replica, generator, options):
    """Returns the path of a random order. Only `replica` loads its event."""
    event = f"/v1/events/{pick_event(generator, options)}"
    seat_count = fetch_json(replica, f"{event}?sections=false&{STALE_READ}")["sold"]
    seat = fetch_json(replica, f"{event}/seats/{generator.randrange(seat_count)}?{STALE_READ}")
    return f"{event}/orders/{seat['order_id']}" if seat["state"] == "sold" else find_old_order(replica, generator, options)


def measure_old_reads(cluster, options):
    leader = cluster.find_leader()
    follower = next(replica for replica in cluster.read_replicas().values() if replica["id"] != leader["id"])
    generator = random.Random()
    durations = []
    for path in [find_old_order(follower, generator, options) for _ in range(options.old_reads)]:
        cluster.drop_page_cache()
        start_time = time.monotonic()
        fetch_json(leader, path)
        durations.append(time.monotonic() - start_time)
    durations.sort()
    median, p99 = (1000 * durations[int(share * len(durations))] for share in (0.5, 0.99))
    print(f"old order at the leader: p50 {median:.1f} ms, p99 {p99:.1f} ms", flush=True)


def run_bench(cluster, options):
    done = threading.Event()
    arguments = (cluster.find_leader(), options, OLD_THREAD_COUNT / max(1, options.old_rate), 0.2, done.is_set)
    threads = [threading.Thread(target=send_old_requests, args=arguments) for _ in range(OLD_THREAD_COUNT if options.old_rate else 0)]
    cluster.drop_page_cache()
    start_seconds = cluster.read_cpu_seconds()
    for thread in threads:
        thread.start()
    try:
        cluster.run_command("bench", *options.bench_arguments, "--out", cluster.directory / "bench", stdout=None)
    finally:
        done.set()
        for thread in threads:
            thread.join()
    print(f"replicas' CPU time: {cluster.read_cpu_seconds() - start_seconds:.1f} s", flush=True)


def measure_disaster_recovery(cluster, options):
    """Wipes every replica but one, and recovers from that."""
    expected = cluster.summarize_events(options)
    replica_ids = list(cluster.read_replicas())
    cluster.run_command("cluster", "fault", "wipe", *replica_ids[1:])
    cluster.run_command("cluster", "fault", "kill", replica_ids[0])
    start_time = time.monotonic()
    cluster.run_command("cluster", "fault", "restart", *replica_ids)
    time.sleep(10)
    cluster.run_command("recover", "--confirm", "--timeout", str(READY_TIMEOUT_S))
    duration = max(cluster.wait_until_ready(replica_id, start_time) for replica_id in replica_ids)
    require_equal_events(cluster, options, expected)
    print(f"recover: {duration:.1f} s", flush=True)


def require_equal_events(cluster, options, expected):
    if cluster.summarize_events(options) != expected:
        sys.exit(f"the events in {cluster.directory} differ from the original ones")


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
    arguments = map(str, (staging, options.seats, options.sessions, replica_count, term, options.reference_length))
    subprocess.run([programs / "java", f"-Xmx{options.heap}", "-cp", class_path, GENERATOR_CLASS, *arguments], check=True)
    return staging.rename(directory)


def create_data_directories(options, cluster_directory):
    """Forms a new cluster, stops it, and adds a snapshot of its term to each data directory."""
    with Cluster(cluster_directory, options, "128m") as cluster:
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
    parser.add_argument("--sessions", type=int, default=1 << 20, help="default: %(default)s")
    parser.add_argument(
        "--reference-length", type=int, choices=range(21), default=20, metavar="0..20", help="of each order's payment reference"
    )
    parser.add_argument("--heap", default="2g", help="the heap of each replica; default: %(default)s")
    parser.add_argument("--restart", action="append", default=[], metavar="ID", help="kill and restart this replica")
    parser.add_argument("--rebuild", action="append", default=[], metavar="ID", help="wipe and restart this replica")
    parser.add_argument("--old-rate", type=int, default=0, metavar="N", help="requests a second on old events during the benchmark")
    parser.add_argument("--old-reads", type=int, default=0, metavar="N", help="time this many reads of old orders")
    parser.add_argument("--recover", action="store_true", help="wipe all replicas but one, and run `sunlog recover`")
    parser.add_argument("--restore", action="store_true", help="take a backup, and start a new cluster from it")
    parser.add_argument("--base-port", type=int, metavar="P")
    parser.add_argument("bench_arguments", nargs="*")
    return parser.parse_args()


def main():
    options = parse_options()
    # An exception stops the cluster, and the default action of SIGTERM would not.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster_directory = options.out / f"cluster-{time.strftime('%Y%m%d-%H%M%S')}"
    create_data_directories(options, cluster_directory)
    with Cluster(cluster_directory, options, options.heap) as cluster:
        if options.bench_arguments:
            run_bench(cluster, options)
        if options.old_reads:
            measure_old_reads(cluster, options)
        for replica_id in options.restart:
            print(f"restart of {replica_id}: {cluster.measure_recovery('kill', replica_id):.1f} s", flush=True)
        for replica_id in options.rebuild:
            print(f"rebuild of {replica_id}: {cluster.measure_recovery('wipe', replica_id):.1f} s", flush=True)
        if options.recover:
            measure_disaster_recovery(cluster, options)
        if options.restore:
            expected = cluster.summarize_events(options)
            start_time = time.monotonic()
            cluster.run_command("backup", cluster_directory / "backup", "--no-feed", "--max-rate", "1000")
            print(f"backup: {time.monotonic() - start_time:.1f} s", flush=True)
    shutil.rmtree(cluster_directory / "data")
    if options.restore:
        start_time = time.monotonic()
        with Cluster(cluster_directory / "restored", options, options.heap, "--restore", cluster_directory / "backup") as restored:
            print(f"restore: {time.monotonic() - start_time:.1f} s", flush=True)
            require_equal_events(restored, options, expected)
        shutil.rmtree(restored.directory / "data")
        (cluster_directory / "backup").unlink()
    logs = cluster_directory / "logs"
    snapshot_count = sum(log.read_text().count("SNAPSHOT_SAVED") for log in logs.iterdir())
    print(f"{snapshot_count} snapshots saved; logs: {logs}")


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as failure:
        sys.exit(f"{' '.join(map(str, failure.cmd))} exited with code {failure.returncode}")
