#!/usr/bin/env python3
"""Ctrl-C just after a write's response ends the command without its result or its client id (C2).

The control sends the signal while the response is still held back by a proxy.
"""
import signal
import subprocess
import threading
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario
from tcp_proxy import TcpProxy

ATTEMPT_COUNT = 6


def run_case(environment):
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "seats": 100}])
    proxy = TcpProxy(BASE_PORT + 50, cluster.get_endpoints().split(",")[0])
    silent_count = 0
    for attempt in range(ATTEMPT_COUNT):
        buyer, committed = f"buyer{attempt}", threading.Event()

        def list_orders():
            return cluster.send_http("/v1/events/e/orders?buyer=" + buyer).get("orders")

        def observe_response(data):
            orders = list_orders()
            if orders and orders[0]["order_id"].encode() in data:
                committed.set()
                time.sleep(0.4 if IS_CONTROL else 0)

        proxy.handle_response_bytes = observe_response
        command = subprocess.Popen(
            ["./sunlog", "order", "create", "e", "--buyer", buyer, "--count", "1", "--json", "--endpoints", proxy.endpoint],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        try:
            require_condition(committed.wait(30), "the order was not committed")
            delay_ms = 20 * (attempt + 1)
            time.sleep(delay_ms / 1000)
            command.send_signal(signal.SIGINT)
            output = command.communicate(timeout=30)[0]
        finally:
            command.kill()
        print(f"SIGINT after {delay_ms} ms: exit code {command.returncode}, {len(list_orders())} order, output {output!r}")
        silent_count += "--client-id" not in output and "order_id" not in output
    return silent_count and f"{silent_count} of {ATTEMPT_COUNT} interrupted commands created an order and printed nothing"


run_scenario(run_case)
