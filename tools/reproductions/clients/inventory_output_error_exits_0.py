#!/usr/bin/env python3
"""`order list --json > FILE` exits with 0 after a write error truncates its output (C1).

A file size limit of 64 KiB stands in for a full disk. The control has none.
"""
import resource
import subprocess

from harness import IS_CONTROL, run_scenario

ORDER_COUNT = 300


def limit_file_size():
    if not IS_CONTROL:
        resource.setrlimit(resource.RLIMIT_FSIZE, (65536, 65536))


def run_case(environment):
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "seats": 1000}])
    for _ in range(ORDER_COUNT):
        cluster.execute_write("/v1/events/e/orders", buyer="ada", count=1, payment_reference="p" * 250)
    with open(environment.get_path("orders.json"), "w+") as file:
        command = subprocess.run(["./sunlog", "order", "list", "e", "--limit", "1000", "--json", "--dir", cluster.directory],
                                 stdout=file, stderr=subprocess.PIPE, text=True, timeout=60, preexec_fn=limit_file_size)
        file.seek(0)
        order_count = file.read().count("order_id")
    print(f"exit code {command.returncode}, {order_count} orders, standard error {command.stderr!r}")
    return command.returncode == 0 and order_count != ORDER_COUNT and f"exit code 0 with {order_count} of {ORDER_COUNT} orders"


run_scenario(run_case)
