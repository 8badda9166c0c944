#!/usr/bin/env python3
"""Prints a JSON line of Linux's counters for a machine and one process each second, until that ends."""

import argparse
import json
import os
import re
import time
from pathlib import Path


def read_threads(process_directory):
    """Returns each thread's name, and its nanoseconds on a core and in the run queue, by its id."""
    threads = {}
    for thread in (process_directory / "task").iterdir():
        try:
            running, runnable, _ = (thread / "schedstat").read_text().split()
            threads[thread.name] = [(thread / "comm").read_text().strip(), int(running), int(runnable)]
        except OSError:
            continue  # The thread has ended.
    return threads


def read_sample(process_directory):
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {
        "time": time.time(),
        "core_count": os.cpu_count(),
        "cpu_ticks": [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]],
        "disk_busy_ms": {disk[2]: int(disk[12]) for disk in disks if not re.match("ram", disk[2])},
        "sent_bytes": {interface[0]: int(interface[9]) for interface in interfaces},
        "threads": read_threads(process_directory),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int)
    process_directory = Path("/proc", str(parser.parse_args().pid))
    while True:
        try:
            sample = read_sample(process_directory)
        except (FileNotFoundError, ProcessLookupError):
            return
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
