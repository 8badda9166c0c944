#!/usr/bin/env python3
"""R8: a 10 s hold ends early if the monotonic clocks of all replicas jump, or if all clocks of the leader jump,
or if those of the leader or of most replicas run fast.

--control omits the faults.
"""
from harness import *

TTL_S = 10
# The replicas with the fault, the clocks that have it, their step after every 200 ms, and their rate.
FAULTS = {"all replicas, monotonic clocks +80 ms": (["tokyo-1", "tokyo-2", "seoul-1"], MONOTONIC_CLOCKS, 0.08, 1.0),
          "leader, all clocks +80 ms": (["tokyo-1"], ALL_CLOCKS, 0.08, 1.0),
          "leader, oscillator +5%": (["tokyo-1"], ALL_CLOCKS, 0, 1.05),
          "leader and one of two peers, oscillator +5%": (["tokyo-1", "tokyo-2"], ALL_CLOCKS, 0, 1.05)}


def measure_holds():
    early_faults = {}
    with Cluster(settings=["leader=tokyo-1"], topology=THREE_REPLICAS) as cluster:
        cluster.move_leader("tokyo-1")
        writer = Writer(cluster, "tokyo-1")
        writer.create_event()
        for seat, (fault, (faulty_replicas, clock_ids, step_s, rate)) in enumerate(FAULTS.items()):
            replicas = [] if IS_CONTROL else faulty_replicas
            for replica in replicas:
                cluster.clocks[replica].set_rate(rate, clock_ids)
            send_time = time.monotonic()
            writer.execute_write("/v1/events/gig/holds", buyer="ada", seats=[seat], ttl_s=TTL_S)
            while not poll_until(lambda: cluster.send_request("tokyo-1", f"/v1/events/gig/seats/{seat}").get("state")
                                 == "free", 0.2, 0.01):
                require_condition(time.monotonic() < send_time + 3 * TTL_S, f"{fault}: the hold did not expire")
                for replica in replicas:
                    cluster.clocks[replica].step_clocks(step_s, clock_ids)
            duration_s = time.monotonic() - send_time
            log_step(f"{fault}: free after {duration_s:.2f} s")
            require_condition(cluster.get_status("tokyo-1")["leader"] == "tokyo-1", f"{fault}: the leader changed")
            if duration_s < TTL_S:
                early_faults[fault] = round(duration_s, 2)
    return early_faults and f"holds with ttl_s {TTL_S} ended early: {early_faults}"


run_scenario(measure_holds)
