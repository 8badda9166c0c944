#!/usr/bin/env python3
"""B4/A1/A7/F2: a last-resort proxy passes writes, but no request for a client id, no operator's request and no feed entry.

The faults are those of HANG-8. The leader seoul-1 and tokyo-1 are cut from Europe, and seoul-1 has 700 ms more on its links
to tokyo-2 and Virginia. The other 7 replicas are fully connected. --control omits the delay. Run it in a checkout.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, Connection, WriteProbe, run_script

FAULTY_IDS = ["seoul-1", "tokyo-1"]
FAULT_DURATION_S = 30


class RequestProbe(threading.Thread):
    """Repeats one request at one gateway. create_path maps the last `ok` answer to the next path."""

    def __init__(self, cluster, replica_id, create_path, body=None, interval_s=0.3):
        super().__init__(daemon=True)
        self.replica_id, self.create_path, self.body, self.interval_s = replica_id, create_path, body, interval_s
        self.connection = Connection(cluster.ports[replica_id])
        self.attempts = []
        self.is_stopping = False
        self.start()

    def run(self):
        last_answer = {}
        while not self.is_stopping:
            start = time.monotonic()
            answer = self.connection.send_request(self.create_path(last_answer), self.body)
            self.attempts.append((start, time.monotonic(), {key: answer.get(key) for key in ("outcome", "reason", "message")}))
            if answer["outcome"] == "ok":
                last_answer = answer
            time.sleep(self.interval_s)

    compute_longest_gap = WriteProbe.compute_longest_gap


def start_probes(cluster, replica_id):
    """Returns a probe for each kind of request at the gateway replica_id."""
    return {
        "write": WriteProbe(cluster, replica_id, interval_s=0.2),
        "create_client": RequestProbe(cluster, replica_id, lambda _: "/v1/clients", {}),
        "read": RequestProbe(cluster, replica_id, lambda _: "/v1/events"),
        "feed": RequestProbe(cluster, replica_id, lambda page: f"/v1/log?from={page.get('next_index', 1)}"),
        "operator": RequestProbe(cluster, replica_id, lambda _: "/v1/admin/policy", {"paused": False, "prepare": True}, 0.5),
    }


def run_scenario():
    with Cluster() as cluster:
        probes = {name: start_probes(cluster, name) for name in cluster.ids if name not in FAULTY_IDS}
        cluster.settle_leader("seoul-1")
        cluster.inject_fault("cut", *FAULTY_IDS, "--peers", "frankfurt,london")
        if not IS_CONTROL:
            cluster.inject_fault("delay", "seoul-1", "--peers", "tokyo-2,virginia", "--extra-ms", 700)
        start = time.monotonic()
        time.sleep(FAULT_DURATION_S)
        end = time.monotonic()
        cluster.print_statuses()
        gaps = {name: {kind: round(probe.compute_longest_gap(start, end), 1) for kind, probe in probes[name].items()} for name in probes}
        for name in gaps:
            print(f"    {name:12} longest gaps in s: {gaps[name]}")
        failures = [f"{name} {kind}" for name in gaps for kind, gap in gaps[name].items() if gap > 10]
        return bool(failures), f"no `ok` answer for over 10 s: {failures}"


run_script(run_scenario)
