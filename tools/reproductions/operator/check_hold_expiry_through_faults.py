#!/usr/bin/env python3
"""Creates holds during leader moves, kills and pauses, and checks that none ends before its `ttl_s`.

A hold starts after its request is sent, so a read that returns `free` within `ttl_s` of that is wrong.
"""
import itertools
import threading

from harness import *

TTL_S = 3
MAX_MEDIAN_DELAY_S = 1


def run_test(directory, cleanup):
    cluster = start_cluster(directory, cleanup, "--topology", "topologies/three.yaml")
    Session(cluster, cluster.ids[0]).create_event("gig", 10000)
    seats = itertools.count()
    durations, delays = [], []
    stopped = threading.Event()
    cleanup.callback(stopped.set)

    def measure_holds(replica):
        session = Session(cluster, replica)
        while not stopped.wait(0.1):
            seat = next(seats)
            send_time = time.monotonic()
            if session.send_write("/v1/events/gig/holds", buyer="ada", seats=[seat], ttl_s=TTL_S)["outcome"] != "ok":
                continue
            response_time = time.monotonic()
            for reader in itertools.cycle(cluster.ids):
                if stopped.wait(0.04):
                    return
                if cluster.send_get(reader, "/v1/events/gig/seats/%d" % seat, 0.5).get("state") == "free":
                    break
            durations.append(time.monotonic() - send_time)
            delays.append(time.monotonic() - response_time - TTL_S)

    for replica in cluster.ids * 3:
        threading.Thread(target=measure_holds, args=(replica,), daemon=True).start()
        time.sleep(0.3)
    for _ in range(3):
        for replica in cluster.ids:
            cluster.run_command("leader", "move", replica, check=False)
        for fault, repair in [("kill", "restart"), ("pause", "resume")]:
            leader = wait_until(cluster.find_leader, "a leader")
            cluster.inject_fault(fault, leader)
            time.sleep(TTL_S + 1)
            cluster.inject_fault(repair, leader)
            cluster.wait_until_ready()
    stopped.set()
    require_condition(len(durations) >= 50, "only %d holds ended" % len(durations))
    delays.sort()
    median_s = delays[len(delays) // 2]
    log_step("%d holds; the shortest took %.3f s; delay: median %.2f s, maximum %.2f s"
             % (len(durations), min(durations), median_s, delays[-1]))
    return (["a hold ended after %.3f s" % duration for duration in durations if duration < TTL_S]
            + (["the median delay is %.2f s" % median_s] if median_s > MAX_MEDIAN_DELAY_S else []))


run_scenario(run_test)
