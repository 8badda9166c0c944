#!/usr/bin/env python3
"""B4: retries of one burst keep the leader's links full.

Every replica is capped at MBIT_S. One burst of 4 MB in records of 900 bytes arrives at the 9 gateways, and each
record is resent unchanged 1 s after an unknown outcome. --control resends nothing.
RECORD_BYTES=1200, which the gateway's byte limit covers, shows it too.
"""

import json
import os
import socket
import threading
import time

from harness import IS_CONTROL, Cluster, WriteProbe, encode_request, read_response_body, run_script
from links import print_leader_events

MBIT_S = os.environ.get("MBIT_S", 20)
RECORD_BYTES = int(os.environ.get("RECORD_BYTES", 900))
CLIENTS_PER_GATEWAY = 4
RECORDS_PER_CLIENT = 4_000_000 // RECORD_BYTES // (9 * CLIENTS_PER_GATEWAY)
OBSERVATION_S = 50


def append_records(port, client_id, acknowledgements):
    pending = list(range(1, RECORDS_PER_CLIENT + 1))
    with socket.create_connection(("127.0.0.1", port)) as connection:
        reader = connection.makefile("rb")
        while pending:
            try:
                connection.sendall(b"".join(encode_request(
                    "/v1/log", {"client_id": client_id, "sequence": sequence, "data": "AAAA" * (RECORD_BYTES // 3)})
                    for sequence in pending))
                outcomes = {sequence: json.loads(read_response_body(reader))["outcome"] for sequence in pending}
            except OSError:
                return
            acknowledgements += [sequence for sequence in pending if outcomes[sequence] == "ok"]
            pending = [sequence for sequence in pending if outcomes[sequence] != "ok" and not IS_CONTROL]
            time.sleep(1)


def run_scenario():
    with Cluster() as cluster:
        probes = [WriteProbe(cluster, name, interval_s=0.3) for name in cluster.ids]
        cluster.settle_leader("tokyo-1")
        clients = [(name, cluster.create_client("tokyo-1")) for name in cluster.ids * CLIENTS_PER_GATEWAY]
        cluster.inject_fault("cap", *cluster.ids, "--mbit-s", MBIT_S)
        time.sleep(1)
        start, acknowledgements, record_count = time.monotonic(), [], len(clients) * RECORDS_PER_CLIENT
        for name, client_id in clients:
            threading.Thread(target=append_records, args=(cluster.ports[name], client_id, acknowledgements), daemon=True).start()
        while time.monotonic() - start < OBSERVATION_S and len(acknowledgements) < record_count:
            time.sleep(5)
            status = cluster.get_status("tokyo-1")
            cluster.log_message(f"{len(acknowledgements)} of {record_count} acknowledged; "
                                + " ".join(f"{key}={status.get(key)}" for key in ("term", "leader", "commit_index", "last_index")))
        gaps = {probe.replica_id: round(probe.compute_longest_gap(start, time.monotonic()), 1) for probe in probes}
        print_leader_events(cluster, start)
        return max(gaps.values()) > 35, f"the burst itself needs 13 s; longest write gaps: {gaps}"


run_script(run_scenario)
