"""The duration of holds while the leader stalls and its peer connections time out. No clock is changed."""

import ctypes
import os
import signal
import time
from pathlib import Path

from harness import Session, SystemTest, mark_slow, require_condition

ROUND_COUNT = 8
HOLD_COUNT = 60
TTL_S = 4
STALL_S = 0.06
# Rounding to milliseconds, and NTP's slew of the wall clock by 500 ppm. An expiry's own delay can hide a larger gain.
MAX_GAIN_MS = 5
# The leader closes the connections of a silent peer after 3 s.
CLOSE_WINDOW_S = (2.6, 3.6)


def read_clock():
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)


def sleep_until(deadline):
    time.sleep(max(0, deadline - read_clock()))


def compute_offset_ms(entries, kind):
    """Returns the log time minus the wall time, for the entry of this kind whose append was least delayed."""
    return max(entry["log_time_ms"] - entry["wall_time_ms"] for entry in entries if entry["kind"] == kind)


def find_protocol_thread(pid):
    return next(int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
                if (task / "comm").read_text().startswith("sunlog-protocol"))


def stall_at_each_close(pid, deadline):
    """Stops the process for STALL_S whenever it closes a descriptor. Returns the number of stalls."""
    send_thread_signal, thread_id = ctypes.CDLL(None).tgkill, find_protocol_thread(pid)
    path, stall_count = f"/proc/{pid}/fd", 0
    previous_count = os.stat(path).st_size
    while read_clock() < deadline:
        descriptor_count = os.stat(path).st_size
        if descriptor_count < previous_count:
            send_thread_signal(pid, thread_id, int(signal.SIGSTOP))
            time.sleep(STALL_S)
            os.kill(pid, signal.SIGCONT)
            stall_count += 1
            # The replica's capped clock would discard two stalls in one tick.
            time.sleep(0.04)
            descriptor_count = os.stat(path).st_size
        previous_count = descriptor_count
    return stall_count


@mark_slow
class HoldExpiryTest(SystemTest):

    def run_round(self, cluster, event_id):
        """Returns the number of stalls."""
        cluster.wait_until_ready()
        leader = cluster.wait_for_leader()
        paused_ids = [item for item in cluster.ids if item != leader][-2:]
        session = Session(cluster, leader)
        session.create_event(event_id, HOLD_COUNT)
        cluster.send_signal(signal.SIGSTOP, *paused_ids)
        start_time, send_times = read_clock(), []
        for seat in range(HOLD_COUNT):
            send_times.append(read_clock())
            session.require_write(f"/v1/events/{event_id}/holds", buyer="ada", seats=[seat], ttl_s=TTL_S)
        sleep_until(start_time + CLOSE_WINDOW_S[0])
        stall_count = stall_at_each_close(cluster.processes[leader].pid, start_time + CLOSE_WINDOW_S[1])
        states = "h"
        while "h" in states:
            require_condition(read_clock() < start_time + 60, f"the holds of {event_id} outlast 60 s")
            states = cluster.read_resource(f"/v1/events/{event_id}/seats", leader)["states"]
            if "f" in states:
                seat = states.rindex("f")
                self.assertGreaterEqual(read_clock() - send_times[seat], TTL_S, f"seat {seat} of {event_id}")
        cluster.send_signal(signal.SIGCONT, *paused_ids)
        entries = cluster.read_resource(f"/v1/log?from=1&event={event_id}", leader)["entries"]
        self.assertLessEqual(compute_offset_ms(entries, "expiry") - compute_offset_ms(entries, "write"),
                             MAX_GAIN_MS, f"the log time's gain on the wall clock during the holds of {event_id}")
        return stall_count

    def test_hold_lasts_its_ttl_although_the_leader_stalls_during_peer_timeouts(self):
        if os.stat("/proc/self/fd").st_size == 0:
            self.skipTest("the size of /proc/PID/fd is the descriptor count only since Linux 6.2")
        cluster = self.start_cluster(5, settings={"controller": False})
        stall_counts = [self.run_round(cluster, f"gig{index}") for index in range(ROUND_COUNT)]
        require_condition(sum(map(bool, stall_counts)) > ROUND_COUNT // 2, f"the rounds had {stall_counts} stalls")
