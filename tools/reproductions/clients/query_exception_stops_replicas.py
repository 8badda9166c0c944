#!/usr/bin/env python3
"""J11, B4: one embedded query whose `executeQuery` throws stops one replica after another.

Five replicas; the caller's replica is cut from the leader only, so it uses proxies. The control sends a valid query.
"""
import os, time

os.environ.setdefault("HEAP", "512m")
from harness import IS_CONTROL, require_condition, run_scenario, start_proxied_replicas


def run_line(replica, line):
    replica.send_line(line)
    return replica.read_until("result", 90, echo=False)


def run_case(environment):
    environment.compile_java("Registry")
    replicas, links = start_proxied_replicas(environment, "Registry", 5)
    time.sleep(3)
    leader = [run_line(replica, "state") for replica in replicas].index("leader")
    gateway = (leader + 1) % 5
    links[leader, gateway].paused = links[gateway, leader].paused = True
    time.sleep(4)
    require_condition("ok=1" in run_line(replicas[gateway], "commands 1 4 8"), "the gateway has no proxy")
    print("leader", leader, "gateway", gateway, run_line(replicas[gateway], f"queries 1 {4 if IS_CONTROL else 1} 8"))
    states = [run_line(replica, "state") for replica in replicas]
    print(states)
    return states.count("stopped") and f"one query stopped {states.count('stopped')} of 5 replicas"


run_scenario(run_case)
