#!/usr/bin/env python3
"""Checks a file from record.py against each promise. Exits with 1 on any violation."""

import argparse
import gc
import json
import sys
from collections import defaultdict
from pathlib import Path

from availability import check_availability, parse_windows
from record import FORMAT_VERSION
from safety import SafetyChecker


def load_records(path):
    gc.disable()  # The records have no cycles, and collections would dominate the run time.
    records = defaultdict(list)
    with open(path, encoding="utf-8") as lines:
        for record in map(json.loads, lines):
            records[record["type"]].append(record)
    if not records["stop"] or records["header"][0]["version"] != FORMAT_VERSION:
        sys.exit(f"{path} is not a finished record of version {FORMAT_VERSION}")
    return records


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record")
    parser.add_argument("--windows", type=Path, help="the fault windows; by default all gateways must stay available")
    parser.add_argument("--disk-losses", type=Path, help="lines 'TIME ID', for each wiped or rolled-back replica")
    arguments = parser.parse_args()
    records = load_records(arguments.record)
    origin = records["header"][0]["origin"]
    loss_lines = arguments.disk_losses.read_text().splitlines() if arguments.disk_losses else []
    disk_losses = [(float(time) - origin, gateway) for time, gateway in map(str.split, loss_lines)]
    default_window = f"{origin} run all"
    window_text = arguments.windows.read_text() if arguments.windows else default_window
    checker = SafetyChecker(records)
    violations, lines = check_availability(records, parse_windows(window_text.splitlines(), records))
    violations += checker.check_all(disk_losses)
    print(*lines, checker.count_operations(), sep="\n")
    if margins := checker.expiry_margins:
        print(f"expiries were seen {min(margins):.3f} to {max(margins):.3f} s after first send + ttl")
    messages = defaultdict(list)
    for kind, message in violations:
        messages[kind].append(message)
    for kind, texts in messages.items():
        print(f"VIOLATION {kind} x {len(texts)}", *(text[:400] for text in texts[:3]), sep="\n  ")
    print("FAILED" if violations else "PASSED")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
