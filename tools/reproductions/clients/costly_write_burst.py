#!/usr/bin/env python3
"""One Java client's burst of valid writes that change nothing stops all other writes for over 10 s (B4).

KIND is purchase, unblock, add_sections or extend; WRITE_COUNT is the burst's size. The control sends the burst to a small event.
"""
import os
import time

from harness import IS_CONTROL, run_scenario

KIND = os.environ.get("KIND", "purchase")
WRITE_COUNT = int(os.environ.get("WRITE_COUNT", "10000" if KIND == "purchase" else "60000"))


def run_case(environment):
    environment.compile_java("ClientCases")
    cluster = environment.start_cluster()
    client = environment.start_java("ClientCases", "burst", cluster.get_endpoints(),
                                    KIND + ("_control" if IS_CONTROL else ""), WRITE_COUNT)
    client.read_until("ready")
    client_id = cluster.send_http("/v1/clients", {})["client_id"]
    client.send_line()
    start_time = last_success_time = time.monotonic()
    sequence, longest_gap_s = 0, 0
    while last_success_time - start_time < 20 and time.monotonic() - start_time < 90:
        sequence += 1
        response = cluster.send_http("/v1/log", {"client_id": client_id, "sequence": sequence}, sequence % 3)
        longest_gap_s = max(longest_gap_s, time.monotonic() - last_success_time)
        if response["outcome"] == "ok":
            last_success_time = time.monotonic()
        time.sleep(0.1)
    client.read_until("results")
    terms = [cluster.send_http("/v1/status", replica_index=index).get("term") for index in range(3)]
    print(f"longest time without another client's write: {longest_gap_s:.1f} s; terms {terms}")
    return longest_gap_s > 10 and f"{WRITE_COUNT} writes of kind {KIND} stopped other writes for {longest_gap_s:.0f} s"


run_scenario(run_case)
