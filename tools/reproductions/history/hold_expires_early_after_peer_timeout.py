#!/usr/bin/env python3
"""R8, I11: a hold ends before its ttl_s if the leader is delayed while peer connections time out. No clock is changed.

Each round creates holds, and pauses two of the five replicas, so that the leader closes their connections 3 s later.
Whenever the leader closes a descriptor, it is paused for STALL_MS, as by a collection or by the scheduler.
--control makes the same pauses 15 ms later. It needs Linux 6.2 or later, and two idle cores.
"""

import ctypes
import os
import signal
import time

from harness import IS_CONTROL, Cluster, Connection, SetupError, run_script

TOPOLOGY = "regions: {a: 5}\nrtt_ms: {}\n"
ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 8))
STALL_MS = float(os.environ.get("STALL_MS", 60))
HOLD_COUNT = 60
TTL_S = 4


def read_clock():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def sleep_until(deadline):
    time.sleep(max(0, deadline - read_clock()))


def find_protocol_thread(pid):
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with open(f"/proc/{pid}/task/{thread_id}/comm") as source:
            if source.read().startswith("sunlog-protocol"):
                return int(thread_id)
    raise SetupError(f"process {pid} has no protocol thread")


def pause_at_each_close(pid, deadline):
    send_thread_signal, thread_id = ctypes.CDLL(None).tgkill, find_protocol_thread(pid)
    directory = os.open(f"/proc/{pid}/fd", os.O_RDONLY)
    previous_count = os.fstat(directory).st_size
    if previous_count == 0:
        raise SetupError(f"the size of /proc/{pid}/fd is 0, not the descriptor count")
    while read_clock() < deadline:
        descriptor_count = os.fstat(directory).st_size
        if descriptor_count < previous_count:
            if IS_CONTROL:
                time.sleep(0.015)
            send_thread_signal(pid, thread_id, int(signal.SIGSTOP))
            time.sleep(STALL_MS / 1000)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.04)  # The capped clock would discard two pauses in one tick.
            descriptor_count = os.fstat(directory).st_size
        previous_count = descriptor_count
    os.close(directory)


def run_round(cluster, event_id):
    """Returns the most milliseconds by which a read that showed a hold's end preceded its request's time plus TTL_S."""
    cluster.wait_until(lambda: all(cluster.get_status(name).get("ready") for name in cluster.ids), "all replicas are ready")
    leader_id = cluster.get_status("a-1")["leader"]
    paused_ids = [name for name in cluster.ids if name != leader_id][-2:]
    cluster.create_event(leader_id, event_id, HOLD_COUNT)
    client_id, connection = cluster.create_client(leader_id), Connection(cluster.ports[leader_id])
    cluster.send_signal(signal.SIGSTOP, *paused_ids)
    start, send_times, indexes = read_clock(), [], []
    for seat in range(HOLD_COUNT):
        send_times.append(read_clock())
        indexes.append(connection.send_request(f"/v1/events/{event_id}/holds", {
            "client_id": client_id, "sequence": seat + 1, "buyer": "ana", "seats": [seat], "ttl_s": TTL_S})["index"])
    sleep_until(start + 2.6)
    pause_at_each_close(cluster.get_pid(leader_id), start + 3.6)
    sleep_until(start + 3.8)
    states, early_ms = "h", float("-inf")
    while "h" in states:
        states = connection.send_request(f"/v1/events/{event_id}/seats")["states"]
        if "f" in states:
            early_ms = max(early_ms, 1000 * (send_times[states.rindex("f")] + TTL_S - read_clock()))
    cluster.send_signal(signal.SIGCONT, *paused_ids)
    entries = connection.send_request(f"/v1/log?from={indexes[-1]}&event={event_id}")["entries"]
    gain_ms = (entries[-1]["log_time_ms"] - entries[0]["log_time_ms"]) - (entries[-1]["wall_time_ms"] - entries[0]["wall_time_ms"])
    cluster.log_message(f"log time gained {gain_ms} ms on the wall clock; a seat read as free {early_ms:.1f} ms before its ttl_s ended")
    return early_ms


def run_scenario():
    with Cluster(["controller=false"], TOPOLOGY) as cluster:
        results = [run_round(cluster, f"gig{index}") for index in range(ROUND_COUNT)]
    return max(results) > 0, f"a hold ended early in {sum(result > 0 for result in results)} of {ROUND_COUNT} rounds; maximum {max(results):.1f} ms"


run_script(run_scenario)
