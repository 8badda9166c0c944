"""Reads the output of sample_machine.py, and async-profiler's collapsed stacks."""

import json
import re
from collections import Counter

SOCKET_FRAMES = re.compile(r"sendAddress|writevAddresses|recvAddress|readAddress|writeAddress|Socket\.send|SocketDispatcher")
DISK_FRAMES = re.compile(r"FileChannelImpl|FileDispatcher|UnixNativeDispatcher")
WAKE_UP_FRAMES = re.compile(r"epollWait|eventFdWrite|Unsafe\.park|Unsafe\.unpark")


def read_samples(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def measure_interval(samples, start_s, end_s):
    """Returns the use of a machine between two Unix times: cores, and the busiest disk's share."""
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - bound)) for bound in (start_s, end_s))
    seconds = last["time"] - first["time"]
    if seconds <= 0:
        raise ValueError(f"the samples do not cover the interval from {start_s} to {end_s}")
    user, nice, system, idle, io_wait, irq, soft_irq, steal = (
        (after - before) / 100 / seconds for before, after in zip(first["cpu_ticks"], last["cpu_ticks"]))
    threads = []
    for thread_id, (name, running, runnable) in last["threads"].items():
        _, running_before, runnable_before = first["threads"].get(thread_id, (name, 0, 0))
        threads.append((name, (running - running_before) / 1e9 / seconds, (runnable - runnable_before) / 1e9 / seconds))

    def find_highest_rate(key):
        return max((last[key][name] - before for name, before in first[key].items() if name in last[key]), default=0) / seconds

    return {
        "core_count": last["core_count"],
        "busy": user + nice + system + irq + soft_irq,
        "idle": idle + io_wait,
        "steal": steal,
        "process": sum(thread[1] for thread in threads),
        "threads": sorted(threads, key=lambda thread: -thread[1]),
        "disk_busy": find_highest_rate("disk_busy_ms") / 1000,
        "sent_mbit_s": find_highest_rate("sent_bytes") * 8 / 1e6,
    }


def classify_stacks(paths):
    """Returns the shares of the CPU samples in socket calls, file calls, wake-ups and the rest."""
    counts = Counter()
    for path in paths:
        with open(path) as lines:
            for line in lines:
                stack, count = line.rsplit(" ", 1)
                kind = ("sockets" if SOCKET_FRAMES.search(stack) else "files" if DISK_FRAMES.search(stack)
                        else "wake-ups" if WAKE_UP_FRAMES.search(stack) else "computing")
                counts[kind] += int(count)
    return {kind: count / counts.total() for kind, count in counts.items()}
