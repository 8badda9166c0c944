#!/usr/bin/env python3
"""Checks the feed's history while one replica has a small tmpfs volume, through faults under load.

Run it under `unshare -m`, or `unshare -Urm`. The default limit, half of the volume, applies to a-3, and
16 and 400 MiB apply to a-1 and a-2. No index within the largest limit may be compacted or wrong.
"""
import base64
import hashlib
import random
import threading

from harness import *

VOLUME_MIB = int(os.environ.get("VOLUME_MIB", 512))
LIMITS = {"a-1": "16MiB", "a-2": "400MiB"}
RECORD_BYTES = 60000
# The last 3/4 of the largest limit always stay.
RETAINED_RECORD_COUNT = (400 << 20) * 3 // 4 // (RECORD_BYTES + 200)


class Replicas:
    """Starts the processes itself, because `cluster up` gives all replicas the same settings."""

    def __init__(self, cluster, cleanup):
        self.cluster = cluster
        self.processes = {}
        configurations = {}
        for replica in cluster.ids:
            with open(cluster.get_configuration_path(replica)) as source:
                configurations[replica] = json.load(source)
        for replica, configuration in configurations.items():
            for peer in configuration["replicas"]:
                peer["peer"] = configurations[peer["id"]]["listen"]["peer"]
            configuration.pop("replicas_per_volume", None)
            configuration["settings"] = {"log_retention": LIMITS[replica]} if replica in LIMITS else {}
            with open(cluster.get_configuration_path(replica), "w") as output:
                json.dump(configuration, output)
        cleanup.callback(lambda: [self.kill_replica(replica) for replica in self.processes])

    def start_replica(self, replica):
        with open(os.path.join(self.cluster.directory, "logs", replica + ".log"), "a") as log_file:
            self.processes[replica] = subprocess.Popen(
                [SUNLOG, "serve", "--config", self.cluster.get_configuration_path(replica)], stdout=log_file,
                stderr=log_file, env=dict(os.environ, SUNLOG_JAVA_OPTIONS="-Xmx768m -XX:TieredStopAtLevel=1"))

    def kill_replica(self, replica):
        self.processes[replica].kill()
        self.processes[replica].wait()


def run_test(directory, cleanup):
    topology = os.path.join(directory, "topology.yaml")
    with open(topology, "w") as output:
        output.write("regions: {a: 3}\n")
    cluster = start_cluster(directory, cleanup, "--topology", topology)
    endpoints = {replica["id"]: replica["grpc"] for replica in cluster.read_replicas()}
    cluster.stop_cluster()
    volume = cluster.get_data_directory("a-3")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dm,mode=700" % VOLUME_MIB, "tmpfs", volume], check=True)
    cleanup.callback(subprocess.run, ["umount", volume])
    replicas = Replicas(cluster, cleanup)
    for replica in cluster.ids:
        replicas.start_replica(replica)
    cluster.wait_until_ready()

    acknowledged, violations, read_outcomes = [], [], []
    stopped = threading.Event()
    cleanup.callback(stopped.set)

    def append_records(replica):
        session = Session(cluster, replica)
        while not stopped.wait(0.03):
            data = base64.b64encode(os.urandom(RECORD_BYTES)).decode()
            response = session.send_write("/v1/log", data=data)
            if response["outcome"] == "ok":
                acknowledged.append((response["index"], hashlib.md5(data.encode()).digest()))

    def read_records():
        while not stopped.wait(0.02):
            # The margin covers the writes during one read.
            index, digest = random.choice(acknowledged[500 - RETAINED_RECORD_COUNT:])
            replica = random.choice(cluster.ids)
            page = cluster.send_get(replica, "/v1/log?from=%d&limit=1" % index, 3)
            read_outcomes.append(page["outcome"])
            if page["outcome"] not in ("unknown", "unreachable") and not any(
                    entry["index"] == index and digest == hashlib.md5(entry["write"]["request"]["data"].encode()).digest()
                    for entry in page.get("entries", [])):
                violations.append("%s answered %s for index %d" % (replica, str(page)[:200], index))

    def append_mebibytes(size_mib, description):
        record_count = len(acknowledged) + (size_mib << 20) // RECORD_BYTES
        wait_until(lambda: len(acknowledged) >= record_count, description, 300)
        log_step(description, "free MiB:", shutil.disk_usage(volume).free >> 20,
                 [cluster.get_status(replica).get("feed") for replica in cluster.ids])
        for replica, process in replicas.processes.items():
            if process.poll() not in (None, -signal.SIGKILL):
                violations.append("%s exited: %s" % (replica, cluster.read_log_file(replica)[-400:]))

    for replica in cluster.ids * 2:
        threading.Thread(target=append_records, args=(replica,), daemon=True).start()
    append_mebibytes(1, "first writes")
    threading.Thread(target=read_records, daemon=True).start()
    append_mebibytes(450, "all limits reached")
    filler = os.path.join(volume, "filler")
    subprocess.run(["fallocate", "-l", str(shutil.disk_usage(volume).free - (20 << 20)), filler], check=True)
    append_mebibytes(150, "4% of the volume free")
    while replicas.processes["a-3"].poll() is None:
        subprocess.run("cat /dev/zero >> " + filler, shell=True, stderr=subprocess.DEVNULL)
        time.sleep(0.05)
    os.remove(filler)
    replicas.start_replica("a-3")
    append_mebibytes(60, "restart after a full volume")
    cluster.wait_until_ready()
    replicas.kill_replica("a-2")
    append_mebibytes(20, "largest replica down")
    replicas.start_replica("a-2")
    append_mebibytes(60, "largest replica restarted")
    cluster.wait_until_ready()
    replicas.kill_replica("a-3")
    subprocess.run(["find", volume, "-mindepth", "1", "-delete"], check=True)
    replicas.start_replica("a-3")
    append_mebibytes(150, "small volume replaced")
    cluster.wait_until_ready()
    stopped.set()
    backup = run_sunlog("backup", os.path.join(directory, "backup"), "--endpoints", endpoints["a-1"], check=False)
    log_step("backup:", backup.stdout.strip(), backup.stderr.strip())
    if backup.returncode != 0:
        violations.append("the backup through a-1 failed")
    log_step(len(acknowledged), "writes; reads:", {item: read_outcomes.count(item) for item in set(read_outcomes)})
    require_condition(read_outcomes.count("ok") > 500, "under 500 reads succeeded")
    return violations[:5]


run_scenario(run_test)
