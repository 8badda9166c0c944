"""Shared scenario: the links of SLOW_IDS become slow under a load of 0.5 MB/s, while tokyo-1 leads."""

import asyncio
import collections
import os
import time

import links
from fair_queue_proxy import FairQueueProxy
from harness import IS_CONTROL, Cluster, OpenLoopWriter, WriteProbe, run_script


class SharedQueueProxy(FairQueueProxy):
    """One FIFO queue. Each connection has at most WINDOW_BYTES in it, like a TCP window."""

    WINDOW_BYTES = int(os.environ.get("WINDOW_BYTES", 65536))

    def __init__(self, *arguments):
        self.chunks, self.queued_bytes = collections.deque(), collections.Counter()
        super().__init__(*arguments)

    async def run_scheduler(self):
        previous_time, budget_bytes = time.monotonic(), 0
        while True:
            await asyncio.sleep(0.002)
            now = time.monotonic()
            budget_bytes, previous_time = min(budget_bytes, 0) + (now - previous_time) * self.mbit_s * 125_000, now
            while self.chunks and budget_bytes > 0:
                writer, data = self.chunks.popleft()
                budget_bytes -= len(data)
                self.queued_bytes[writer] -= len(data)
                if not writer.is_closing():
                    writer.write(data)

    async def copy_bytes(self, reader, writer):
        try:
            while data := await reader.read(8192 if self.is_limited else 65536):
                if writer not in self.queues or not self.is_limited:
                    writer.write(data)
                    continue
                self.chunks.append((writer, data))
                self.queued_bytes[writer] += len(data)
                while self.queued_bytes[writer] > self.WINDOW_BYTES:
                    await asyncio.sleep(0.01)
        finally:
            writer.close()


def use_shared_queue():
    links.FairQueueProxy = SharedQueueProxy


def is_slow(cluster, replica_id):
    events = [record["event"] for record in cluster.read_log(replica_id) if "SLOWNESS" in record.get("event", "")]
    return events[-1:] == ["SLOWNESS_DETECTED"]


def measure_gaps(cluster, slow_ids, start_fault, load_id="seoul-1"):
    """Starts the load, calls start_fault once tokyo-1 leads, and returns run_script's verdict."""
    gateways = [name for name in cluster.ids if name not in slow_ids]
    probes = {name: [WriteProbe(cluster, name, interval_s=0.3 + 0.7 * index) for index in range(3)] for name in gateways}
    OpenLoopWriter(cluster, load_id, 50, 10_000)
    cluster.settle_leader("tokyo-1", 6)
    cluster.log_message(f"the fault begins; slow replicas: {[name for name in cluster.ids if is_slow(cluster, name)]}")
    start = time.monotonic()
    start_fault()
    links.record_leaders(cluster, gateways[0], float(os.environ.get("OBSERVATION_S", 25)), [])
    end = time.monotonic()
    gaps = {}
    for name in gateways:
        times = sorted([start, end] + [attempt[1] for probe in probes[name] for attempt in probe.list_attempts(start, end)
                                       if attempt[2]["outcome"] == "ok"])
        gaps[name] = round(max(later - earlier for earlier, later in zip(times, times[1:])), 1)
    links.print_leader_events(cluster, start)
    cluster.print_statuses()
    return max(gaps.values()) > 10, f"longest write gaps at the healthy gateways: {gaps}"
