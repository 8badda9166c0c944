#!/usr/bin/env python3
"""The metrics omit `unknown` outcomes, or count them as completed (M6).

--case rate (default): a token exceeds its requests_per_second. The control's token has no limit.
--case memory: 8 connections pipeline seat ranges and read them 1 s later. The control's ranges have 100 seats.
--case expired: writes are resent after 1,024 later sequences. The control resends kept ones.
"""
import collections
import http.client
import json
import os
import re
import socket
import ssl
import sys
import time

from harness import IS_CONTROL, require_condition, run_scenario

CASE = sys.argv[sys.argv.index("--case") + 1] if "--case" in sys.argv else "rate"
METRIC_NAMES = ["requests_total", "completed_requests_total", "failed_requests_total", "unknown_outcomes_total"]


def run_case(environment):
    os.environ["SUNLOG_REPLICA_JAVA_OPTIONS"] = "-Xmx716m"
    cluster = environment.start_cluster("--secure")
    credentials = os.path.join(cluster.directory, "credentials")
    context = ssl.create_default_context(cafile=os.path.join(credentials, "client", "ca.crt"))
    port = int(cluster.get_replicas()[0]["http"].rsplit(":", 1)[1])
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=20)

    def get_authorization(role):
        with open(os.path.join(credentials, "client", role + ".token")) as file:
            return "Bearer " + file.read().strip()

    def send_request(path, body=None, role="admin"):
        connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body),
                           {"Authorization": get_authorization(role)})
        text = connection.getresponse().read().decode()
        return text if path == "/metrics" else json.loads(text)

    def read_metrics():
        time.sleep(1)
        text = send_request("/metrics")
        return {name: int(sum(map(float, re.findall(rf"^sunlog_{name}{{.*}} (\S+)$", text, re.M)))) for name in METRIC_NAMES}

    def create_order(sequence):
        return send_request("/v1/events/e/orders", {"client_id": client_id, "sequence": sequence, "buyer": "ada", "count": 1}, "write")

    def read_pipelined_ranges():
        request = (f"GET /v1/events/e/seats?count={100 if IS_CONTROL else 100000} HTTP/1.1\r\nHost: localhost\r\n"
                   f"Authorization: {get_authorization('read')}\r\n\r\n").encode()
        sockets = [context.wrap_socket(socket.create_connection(("127.0.0.1", port), 20), server_hostname="localhost") for _ in range(8)]
        for each in sockets:
            each.sendall(request * 128)
        time.sleep(1)
        streams = [each.makefile("rb") for each in sockets]
        for _ in range(128):
            for stream in streams:
                require_condition(stream.readline(), "the replica closed a connection")
                yield json.loads(stream.read(int(http.client.parse_headers(stream)["content-length"])))

    client_id = send_request("/v1/clients", {})["client_id"]
    response = send_request("/v1/events", {"client_id": client_id, "sequence": 1, "event_id": "e", "sections": [{"name": "a", "seats": 100000}]})
    require_condition(response["outcome"] == "ok", f"CreateEvent returned {response}")
    if CASE == "rate" and not IS_CONTROL:
        for directory, _, names in os.walk(credentials):
            if "tokens.yaml" in names:
                with open(os.path.join(directory, "tokens.yaml"), "r+") as file:
                    text = file.read().replace("    role: write\n", "    role: write\n    requests_per_second: 10\n")
                    file.seek(0)
                    file.write(text)
        time.sleep(3)
    if CASE == "expired":
        for sequence in range(2, 502 if IS_CONTROL else 1530):
            create_order(sequence)
    before = read_metrics()
    responses = read_pipelined_ranges() if CASE == "memory" else map(create_order, range(2, 502))
    outcomes = collections.Counter((each["outcome"], each.get("reason", "")) for each in responses)
    changes = {name: value - before[name] for name, value in read_metrics().items()}
    print("responses:", dict(outcomes), "\nmetric increases:", changes)
    unknown_count = sum(count for (outcome, _), count in outcomes.items() if outcome == "unknown")
    if (changes["failed_requests_total"], changes["completed_requests_total"]) != (unknown_count, outcomes.total() - unknown_count):
        return f"{unknown_count} of {outcomes.total()} responses were unknown, but the metrics rose by {changes}"


run_scenario(run_case)
