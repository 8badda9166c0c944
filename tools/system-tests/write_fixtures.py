#!/usr/bin/env python3
"""Saves the data that a release's processes write, and their answers, as test fixtures.

Usage: write_fixtures.py CHECKOUT NAME OUTPUT_DIRECTORY
CHECKOUT is the release's, and the archives are OUTPUT_DIRECTORY/released-NAME*.zip.
`java` must be version 25.
"""

import base64
import contextlib
import glob
import json
import os
import subprocess
import sys
import tempfile
import time
import uuid
import zipfile
from pathlib import Path

from harness import BASE_PORT, Cluster, Session, prepare_program, require_condition, wait_until

CHECKOUT, NAME, OUTPUT_DIRECTORY = sys.argv[1:4]
PROGRAM = Path(CHECKOUT).resolve() / "sunlog"
DAY_MS = 86_400_000
# More than the log between two snapshots.
PADDING_BYTES = 25 << 20


class RecordingSession(Session):
    """Keeps each write with its response, for a resend after the upgrade."""

    def __init__(self, cluster):
        super().__init__(cluster, "a-1")
        self.writes = []

    def record_write(self, path, outcome="ok", **fields):
        response = self.send_write(path, **fields)
        require_condition(response["outcome"] == outcome, "POST %s returned %s" % (path, response))
        self.writes.append({"path": path, "body": self.last_body, "response": response})
        return response


def send_every_write(session, event_id):
    path = "/v1/events/" + event_id
    write = session.record_write
    write("/v1/events", event_id=event_id, on_sale=False, categories=[{"name": "P1"}],
          max_seats_per_buyer=20,
          sections=[{"name": "floor", "seats": 60, "row_length": 10, "category": "P1"}])
    write(path + "/orders", "rejected", buyer="early", seats=[0])
    write(path + "/sections", sections=[{"name": "balcony", "seats": 40}])
    write(path + "/block", seats=[90, 91, 92, 93], note="camera")
    write(path + "/unblock", seats=[93])
    write(path + "/open")
    write(path + "/holds", buyer="expiring", seats=[80], ttl_s=1)
    hold_id = write(path + "/holds", buyer="Zoë", count=3, adjacent=True)["hold_id"]
    order_id = write(path + "/holds/%s/purchase" % hold_id, buyer="Zoë",
                     payment_reference="payment-1")["order_id"]
    write(path + "/orders/%s/exchange" % order_id, buyer="Zoë", seats=[30, 31, 32])
    write(path + "/orders/%s/refund" % order_id, buyer="Zoë", seats=[31])
    hold_id = write(path + "/holds", buyer="ben", seats=[40])["hold_id"]
    write(path + "/holds/%s/release" % hold_id, buyer="ben")
    hold_id = write(path + "/holds", buyer="cy", seats=[41, 42])["hold_id"]
    write(path + "/holds/%s/extend" % hold_id, buyer="cy", ttl_s=86_400)
    write(path + "/orders", buyer="dee", seats=[90], from_blocked=True)
    write(path + "/orders", "rejected", buyer="eve", seats=[30])
    write("/v1/log", data=base64.b64encode(event_id.encode()).decode())
    for action, fields in (("close", {}), ("cancel", {}), ("delete", {"force": True})):
        other_id = event_id + "-" + action
        write("/v1/events", event_id=other_id, sections=[{"name": "floor", "seats": 5}])
        write("/v1/events/%s/orders" % other_id, buyer="fay", count=2)
        write("/v1/events/%s/%s" % (other_id, action), **fields)
    send_tour_writes(session, event_id + "-tour")
    wait_until(lambda: session.cluster.read_resource(path + "/seats/80").get("state") == "free",
               "the expiry")


def send_tour_writes(session, event_id):
    """Uses a group, a channel, a schedule, a transaction, tickets and a named stream."""
    path = "/v1/events/" + event_id
    write = session.record_write
    write("/v1/groups", group_id=event_id, max_seats_per_buyer=4)
    write("/v1/events", event_id=event_id, sections=[{"name": "floor", "seats": 50}])
    write(path + "/update", group=event_id, closes_at="2126-01-01T00:00:00Z")
    write(path + "/channels", name="club", seats=[40, 41, 42], code_required=True)
    write(path + "/access-codes", codes=["fan"], channel="club", max_uses=2)
    write(path + "/orders", buyer="gil", count=1, channel="club", access_code="fan")
    results = write("/v1/transactions", writes=[
        {"operation": "create_hold", "event_id": event_id, "buyer": "hal", "seats": [0],
         "ttl_s": 86_400},
        {"operation": "create_order", "event_id": event_id, "buyer": "hal", "seats": [1, 2, 3]},
    ])["results"]
    order_path = path + "/orders/" + results[1]["order_id"]
    write(path + "/orders", "rejected", buyer="hal", seats=[4])
    write(order_path + "/transfer", buyer="hal", to_buyer="ida", seats=[3])
    write(order_path + "/check-in", seats=[1], gate="north")
    write("/v1/log", stream=event_id, expected_index=0, data="eA==")
    write("/v1/log", "rejected", stream=event_id, expected_index=0, data="eQ==")


def announce_sale(cluster, delay_ms):
    opening_ms = int(time.time() * 1000) + delay_ms
    cluster.send_change("announce", region="a", delay_ms=delay_ms)
    return {"region": "a", "opens_at_ms": opening_ms}


def force_snapshot(cluster):
    session = Session(cluster, "a-1")
    record = base64.b64encode(bytes(64 << 10)).decode()
    for _ in range(PADDING_BYTES >> 16):
        session.require_write("/v1/log", data=record)
    wait_until(lambda: all(any(cluster.get_data_directory(item).glob("snapshot-0*"))
                           for item in cluster.ids), "the snapshots")


def read_inventory(cluster):
    paths = ["/v1/events"]
    for event in cluster.read_resource("/v1/events")["events"]:
        paths += ["/v1/events/" + event["event_id"] + suffix
                  for suffix in ("", "/seats", "/map", "/holds", "/orders", "/channels",
                                 "/access-codes")]
        if event["event_id"].endswith("-tour"):
            paths.append("/v1/groups/" + event["event_id"])
    paths += ["/v1/orders?buyer=" + buyer for buyer in ("dee", "hal", "ida")]
    return [{"path": path, "response": cluster.read_resource(path)} for path in paths]


def write_archive(suffix, directory, texts, paths=()):
    name = os.path.join(OUTPUT_DIRECTORY, "released-%s%s.zip" % (NAME, suffix))
    with zipfile.ZipFile(name, "x", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
        for path in sorted(glob.glob(f"{directory}/data/*/*")) + list(paths):
            archive.write(path, os.path.relpath(path, directory))
        for entry_name, text in texts.items():
            archive.writestr(entry_name, text)


def save_cluster(suffix, cluster, writes, **expected):
    """Stops the cluster, and returns the path of its backup."""
    time.sleep(3)
    backup = os.path.join(cluster.directory, "backup")
    status = cluster.get_status("a-1")
    log_id = json.loads(cluster.get_configuration_path("a-1").read_text())["log_id"]
    expected.update(cluster_id=status["cluster_id"], log_id=log_id, policy=status["policy"],
                    reads=read_inventory(cluster), writes=writes)
    cluster.run_command("backup", backup)
    texts = {
        "expected.json": json.dumps(expected, indent=1),
        "feed.jsonl": cluster.run_command("log", "--json").stdout,
        "backup-feed.jsonl":
            cluster.run_offline_command("log", "--json", "--backup", backup).stdout}
    cluster.stop_replicas()
    write_archive(suffix, cluster.directory, texts, [backup])
    return backup


def write_ordinary_cluster(cluster):
    """Has each kind of write before and after a snapshot, which a-3 has installed."""
    session = RecordingSession(cluster)
    send_every_write(session, "early")
    cluster.send_change("leader", replica_id="a-1")
    cluster.send_change("policy", paused=True, read_strategy="leader")
    announcements = [announce_sale(cluster, 29 * DAY_MS)]
    force_snapshot(cluster)
    cluster.wipe_replicas("a-3")
    cluster.start_replicas("a-3")
    cluster.wait_until_ready()
    send_every_write(session, "late")
    cluster.send_change("policy", leader="a-2", excluded_leaders="a-3", replication_quorum=2)
    cluster.wait_for_leader("a-2")
    announcements.append(announce_sale(cluster, 30 * DAY_MS))
    save_cluster("", cluster, session.writes, announcements=announcements)


def write_recovered_cluster(cluster):
    """The recovery loses the event `lost`, as its only survivor was down."""
    earlier_session = RecordingSession(cluster)
    send_every_write(earlier_session, "early")
    cluster.send_change("policy", paused=True)
    time.sleep(2)
    cluster.stop_replicas("a-3")
    lost_index = earlier_session.create_event("lost", 5)["index"]
    cluster.wipe_replicas("a-1", "a-2")
    cluster.start_replicas()
    cluster.confirm_recovery()
    session = RecordingSession(cluster)
    send_every_write(session, "late")
    return save_cluster("-recovered", cluster, session.writes, announcements=[],
                        lost_index=lost_index, expired_write=earlier_session.writes[0])


def write_restored_cluster(cluster):
    session = RecordingSession(cluster)
    send_every_write(session, "restored")
    save_cluster("-restored", cluster, session.writes, announcements=[])


def write_embedded_cluster(directory, cleanup):
    """Runs the counters example on three replicas, with increments on both sides of a snapshot."""
    class_path = max(glob.glob(CHECKOUT + "/.sunlog-builds/*-cli"), key=os.path.getmtime) + "/*"
    source = glob.glob(CHECKOUT + "/examples/counters/src/main/**/Counters.java", recursive=True)[0]
    ports = [str(BASE_PORT + index) for index in range(3)]
    processes = []
    for index in range(3):
        processes.append(subprocess.Popen(
            ["java", "-Xmx512m", "--enable-native-access=ALL-UNNAMED", "-cp", class_path, source,
             "%s/data/replica-%d" % (directory, index), str(index), *ports],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        cleanup.callback(processes[-1].kill)
    counts = {}
    padding_name = "x" * (1 << 20)
    for name in ["visits"] * 3 + [padding_name] * (2 * PADDING_BYTES >> 20) + ["visits", "late"]:
        print("increment " + name, file=processes[0].stdin, flush=True)
        counts[name] = int(next(line for line in processes[0].stdout if line.strip().isdigit()))
    time.sleep(3)
    for process in processes:
        process.stdin.close()
    for process in processes:
        process.wait(30)
    expected = {"cluster_id": "counters", "command_count": sum(counts.values()),
                "counts": {name: counts[name] for name in ("visits", "late")}}
    write_archive("-counters", directory, {"expected.json": json.dumps(expected, indent=1)})


def configure_log_id(cluster):
    log_id = str(uuid.uuid4())
    for item in cluster.ids:
        path = cluster.get_configuration_path(item)
        path.write_text(json.dumps(dict(json.loads(path.read_text()), log_id=log_id)))
        cluster.get_data_directory(item).mkdir(mode=0o700)
        (cluster.get_data_directory(item) / "bootstrap").touch()


def main():
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        def start_release(name, backup=None):
            cluster = Cluster(os.path.join(directory, name), 3, cluster_id=name)
            cleanup.callback(cluster.kill_replicas)
            cluster.program = PROGRAM
            configure_log_id(cluster)
            if backup:
                cluster.run_offline_command("restore", backup, "--config", cluster.get_configuration_path("a-1"))
            cluster.start_replicas()
            cluster.wait_until_ready()
            return cluster

        prepare_program(PROGRAM)
        write_ordinary_cluster(start_release("ordinary"))
        backup = write_recovered_cluster(start_release("recovered"))
        write_restored_cluster(start_release("restored", backup))
        write_embedded_cluster(os.path.join(directory, "embedded"), cleanup)


if __name__ == "__main__":
    main()
