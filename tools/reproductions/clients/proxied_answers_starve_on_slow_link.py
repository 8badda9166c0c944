#!/usr/bin/env python3
"""Concurrent answers of over 4 MiB never arrive through a proxy on a link of 3 Mbit/s (A7, J10; HANG-20 again).

A gateway is cut from the leader only. The control submits the same queries one at a time.
"""
import os
import re
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario

QUERY_COUNT = int(os.environ.get("QUERY_COUNT", "3"))
BYTES_PER_SECOND = int(os.environ.get("MBIT_S", "3")) * 125_000
INDEXES = range(5)


def get_port(source, target):
    return BASE_PORT + (target if source == target else 100 + 10 * source + target)


def is_leader(replica):
    replica.send_line("leader")
    return replica.read_until("leader", echo=False) == "true"


def run_case(environment):
    environment.compile_java("Blobs", "Relay")
    relay = environment.start_java("Relay", *[f"{get_port(s, t)}:{BASE_PORT + t}:10" for s in INDEXES for t in INDEXES if s != t])
    relay.read_until("ready", echo=False)
    os.environ["JAVA_TOOL_OPTIONS"] = "-Dtimeout=60"
    replicas = [environment.start_java("Blobs", environment.get_path(f"data-{i}"), i, *[get_port(i, t) for t in INDEXES]) for i in INDEXES]
    for replica in replicas:
        replica.read_until("ready", echo=False)
    time.sleep(3)
    leader = [is_leader(replica) for replica in replicas].index(True)
    gateway = (leader + 1) % len(replicas)
    relay.send_line(f"cut {get_port(leader, gateway)} {get_port(gateway, leader)}")
    relay.send_line(f"rate {BYTES_PER_SECOND} " + " ".join(f"{get_port(i, gateway)} {get_port(gateway, i)}" for i in INDEXES if i != gateway))
    time.sleep(4)
    replicas[gateway].send_line(f"{'serialqueries' if IS_CONTROL else 'queries'} {QUERY_COUNT} 5000000 0")
    outcomes = replicas[gateway].read_until("burst", timeout_s=120)
    require_condition(is_leader(replicas[leader]), "the leader has changed")
    match = re.search(r"ok=(\d+)", outcomes)
    answer_count = int(match[1]) if match else 0
    transfer_s = QUERY_COUNT * 5e6 / BYTES_PER_SECOND
    return answer_count < QUERY_COUNT and f"{answer_count} of {QUERY_COUNT} answers in 60 s; their bytes take {transfer_s:.1f} s"


run_scenario(run_case)
