#!/usr/bin/env python3
"""Runs StressLoad.java under random faults. `--control` injects no fault."""

import argparse
import os
import random
import re
import signal
import subprocess
import time

import harness
from count_split_batches import count_batches

TOPOLOGIES = {
    "near": harness.NEAR_TOPOLOGY,
    "far": "regions: {a: 1, b: 1, c: 1}\nrtt_ms:\n  a: {b: 60, c: 60}\n  b: {c: 6}\n",
    "nine": "regions: {a: 3, b: 2, c: 2, d: 2}\nlocal_rtt_ms: 1\nrtt_ms:\n  a: {b: 30, c: 150, d: 240}\n  b: {c: 170, d: 230}\n  c: {d: 90}\n",
    "five": "regions: {a: 2, b: 2, c: 1}\nlocal_rtt_ms: 1\nrtt_ms:\n  a: {b: 80, c: 20}\n  b: {c: 80}\n",
}


def reset_peer_connections(cluster, replica_id):
    """Resets the connections to the peer port of one replica of this cluster."""
    port = cluster.get_http_port(replica_id) - 2
    subprocess.run(["ss", "-K", "-t", "state", "established", "src", f"127.0.0.1:{port}"], capture_output=True)


def inject_random_fault(cluster, generator, kinds):
    replica_ids = list(cluster.get_replicas())
    target, other = generator.sample(replica_ids, 2)
    kind = generator.choice(kinds)
    if kind in ("kill", "wipe", "stop"):
        cluster.inject_fault(kind, target)
        time.sleep(generator.uniform(0, 6))
        cluster.inject_fault("restart", target)
        harness.wait_until(lambda: cluster.send_request(target, "/v1/status").get("ready"), 90, f"{target} to be ready")
    elif kind == "pause":
        target = generator.choice([target, cluster.send_request(other, "/v1/status").get("leader") or target])
        os.kill(cluster.get_replicas()[target]["pid"], signal.SIGSTOP)
        time.sleep(generator.uniform(0, 2.5))
        os.kill(cluster.get_replicas()[target]["pid"], signal.SIGCONT)
    elif kind == "quorum":
        cluster.send_request(other, "/v1/admin/policy", {"replication_quorum": generator.choice([0, 3, 3, 5, 7])})
    elif kind in ("isolate", "cut", "throttle"):
        extra = {"cut": ["--peers", other], "throttle": ["--stall-ms", "25", "--run-ms", "40"]}.get(kind, [])
        cluster.inject_fault(kind, target, *extra)
        time.sleep(generator.uniform(1, 8))
        cluster.inject_fault("heal")
    elif kind == "reset":
        for _ in range(generator.randint(1, 5)):
            reset_peer_connections(cluster, generator.choice(replica_ids))
            time.sleep(generator.uniform(0, 0.4))
    elif kind == "move":
        cluster.send_request(other, "/v1/admin/leader", {"replica_id": target})
    elif kind == "strategy":
        cluster.send_request(other, "/v1/admin/policy", {"read_strategy": generator.choice(["auto", "auto", "auto", "quorum", "lease"])})
    return kind


def run_stress(control):
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--topology", default="near")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=60)
    parser.add_argument("--events", type=int, default=24)
    parser.add_argument("--rate", type=int, default=150000)
    parser.add_argument("--regional", action="store_true")
    parser.add_argument("--restore", action="store_true", help="run at the indexes of a restored cluster")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--java-options", default="-Xmx1536m")
    parser.add_argument("--record-bytes", type=int, default=40000)
    parser.add_argument("--faults", default="kill,wipe,stop,pause,isolate,cut,throttle,reset,move,strategy,strategy")
    options = parser.parse_args()
    generator = random.Random(options.seed)
    settings = [argument for setting in options.set for argument in ("--set", setting)]
    with harness.Cluster(TOPOLOGIES[options.topology], options.java_options, settings) as cluster:
        if options.restore:
            backup_path = cluster.directory + "/backup"
            cluster.run_command("backup", backup_path)
            cluster.run_command("cluster", "down")
            cluster.cluster_directory += "-restored"
            cluster.arguments += ["--restore", backup_path]
            cluster.start_cluster()
        endpoints = ",".join(replica["grpc"] for replica in cluster.get_replicas().values())
        load = subprocess.Popen(
            cluster.create_java_command("StressLoad.java", endpoints, options.duration, options.seed, options.events,
                                        options.rate, *["regional"] * options.regional,
                                        options=("-Xmx3g", f"-DrecordBytes={options.record_bytes}")),
            stdout=subprocess.PIPE, text=True)
        try:
            if "started" not in load.stdout.readline():
                raise harness.SetupError("the load did not start")
            deadline = time.monotonic() + options.duration - 3
            faults = []
            while not control and time.monotonic() < deadline:
                time.sleep(generator.uniform(0.5, 3))
                faults.append(inject_random_fault(cluster, generator, options.faults.split(",")))
            peer_port = cluster.get_http_port("a-1") - 2
            sockets = subprocess.run(["ss", "-Ht", "state", "established", "src", f"127.0.0.1:{peer_port}"], capture_output=True)
            print("peer connections at a-1:", len(sockets.stdout.splitlines()))
            print("faults:", " ".join(faults))
            print(load.communicate(timeout=options.duration + 300)[0])
        finally:
            load.kill()
        print("feed of a-1:", count_batches(cluster.get_replicas()["a-1"]["data_dir"]))
        failures = []
        for replica_id in cluster.get_replicas():
            log = cluster.read_log(replica_id)
            print(replica_id, {event: log.count(event) for event in ("SNAPSHOT_SAVED", "SNAPSHOT_INSTALLED", "ELECTION_WON", "nothing received")})
            failures += [line[:1500] for line in log.splitlines() if re.search(r'"level":"error"|Exception|Error\b|malformed|frame limit', line)]
            if not cluster.is_running(replica_id):
                failures.append(f"{replica_id} has exited")
        print("\n".join(failures[:10]))
        return load.returncode != 0 or bool(failures), f"checker exit code {load.returncode}, {len(failures)} failures in logs"


if __name__ == "__main__":
    harness.run_scenario(run_stress)
