#!/usr/bin/env python3
"""Upgrades replicas with different size limits, and checks the retention index and the release's feed client.

No record that one old replica stores may become unreadable before that replica's limit expires it.
"""
import base64

from harness import *

RELEASED = os.path.join(os.environ["RELEASED_CHECKOUT"], "sunlog")
LARGE_REPLICA = "a-3"
RECORD = base64.b64encode(bytes(32 << 10)).decode()


def append_records(cluster, size_mib):
    session = Session(cluster, "a-1")
    for _ in range(size_mib * 32):
        session.require_write("/v1/log", data=RECORD)
        time.sleep(0.005)
    time.sleep(2)


def read_first_indexes(cluster):
    return [cluster.send_get(replica, "/v1/log?limit=1")["entries"][0]["index"] for replica in cluster.ids]


def start_replicas(cluster, program, replica_ids=None):
    """`cluster up` would give all replicas the same settings."""
    configurations = {}
    for replica in cluster.ids:
        with open(cluster.get_configuration_path(replica)) as source:
            configurations[replica] = json.load(source)
    processes = []
    for replica, configuration in configurations.items():
        if replica not in (replica_ids or cluster.ids):
            continue
        path = cluster.get_configuration_path(replica)
        for peer in configuration["replicas"]:
            peer["peer"] = configurations[peer["id"]]["listen"]["peer"]
        configuration["settings"] = {"log_retention": "32MiB" if replica == LARGE_REPLICA else "8MiB"}
        with open(path, "w") as output:
            json.dump(configuration, output)
        processes.append(subprocess.Popen([program, "serve", "--config", path], stderr=subprocess.DEVNULL,
                                          env=dict(os.environ, SUNLOG_JAVA_OPTIONS="-Xmx512m")))
    return processes


def stop_processes(processes):
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait(60)


def run_test(directory, cleanup):
    topology = os.path.join(directory, "topology.yaml")
    with open(topology, "w") as output:
        output.write("regions: {a: 3}\n")
    cluster = start_cluster(directory, cleanup, "--topology", topology, program=RELEASED)
    endpoint = cluster.read_replicas()[0]["grpc"]
    cluster.stop_cluster()
    processes = start_replicas(cluster, RELEASED)
    cleanup.callback(stop_processes, processes)
    cluster.wait_until_ready()
    append_records(cluster, 40)
    old_indexes = read_first_indexes(cluster)
    require_condition(1 < old_indexes[2] < old_indexes[0], "the first indexes are %s" % old_indexes)
    old_entries, _ = cluster.read_feed(LARGE_REPLICA, old_indexes[2])
    stop_processes(processes)

    small_replicas = cluster.ids[:2]
    processes = start_replicas(cluster, SUNLOG, small_replicas)
    cleanup.callback(stop_processes, processes)
    cluster.wait_until_ready(small_replicas)
    page = cluster.send_get("a-1", "/v1/log?limit=1&from=%d" % old_indexes[2], 20)
    if page["outcome"] != "unknown":
        return ["a-1 answered %s for an index that the stopped %s stores" % (page, LARGE_REPLICA)]
    processes += start_replicas(cluster, SUNLOG, [LARGE_REPLICA])
    cluster.wait_until_ready()
    time.sleep(2)
    log_step("first indexes before the upgrade:", old_indexes, "after:", read_first_indexes(cluster))
    violations = ["%s lacks records of the old %s" % (replica, LARGE_REPLICA) for replica in cluster.ids
                  if cluster.read_feed(replica, old_indexes[2])[0][:len(old_entries)] != old_entries]

    append_records(cluster, 16)
    new_indexes = read_first_indexes(cluster)
    feeds = [cluster.get_status(replica)["feed"] for replica in cluster.ids]
    log_step("first indexes:", new_indexes, feeds)
    if len(set(new_indexes)) != 1 or new_indexes[0] <= old_indexes[2]:
        violations.append("the first indexes are %s" % new_indexes)
    violations += ["a feed has %d bytes" % feed["size_bytes"] for feed in feeds
                   if feed["size_bytes"] > feed["size_limit_bytes"] * 9 // 8]
    output = run_sunlog("log", "--json", "--endpoints", endpoint, program=RELEASED).stdout
    entries = [json.loads(line) for line in output.splitlines()]
    if [entry["index"] for entry in entries] != list(range(new_indexes[0], new_indexes[0] + len(entries))):
        violations.append("the released client's feed has a gap")
    require_condition("retention_index" in output, "the released client read no retention entry")
    if run_sunlog("backup", os.path.join(directory, "backup"), "--endpoints", endpoint, check=False).returncode != 0:
        violations.append("the backup through a small replica failed")
    stop_processes(processes)
    inspection = run_sunlog("log", "--limit", 1, "--data-directory", cluster.get_data_directory(LARGE_REPLICA),
                            check=False)
    return violations + ([inspection.stderr.strip()] if inspection.returncode != 0 else [])


run_scenario(run_test)
