#!/usr/bin/env python3
"""Prints where the time of a benchmark's run went, as Markdown. README.md describes the input."""

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from statistics import fmean

import machines
import traces as tracing

SETTLING_S = 10
OPEN_SALE_KEY = "settled_sale_writes"


def print_table(header, rows):
    print()
    for row in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(str(cell) for cell in row) + " |")


def format_percentiles(latency):
    return f"{latency['p50_ms']:.1f}, {latency['p99_ms']:.1f}" if latency and latency["count"] else ""


def list_home_regions(phase):
    return [name for name, region in phase["regions"].items() if (region.get("sale_writes") or {}).get("count")]


def get_region(replica_id):
    return replica_id.rpartition("-")[0]


def list_replicas(replicas, region):
    return [index for index, replica_id in enumerate(replicas) if get_region(replica_id) == region]


def print_latencies(phases):
    rows = []
    for phase in phases:
        home = phase["regions"][list_home_regions(phase)[0]] if list_home_regions(phase) else {}
        rows.append([phase["name"], f"{phase['achieved_rate']:.0f} of {phase['offered_rate']:.0f}", phase["unknown"],
                     *(format_percentiles(home.get(key)) for key in (OPEN_SALE_KEY, "sale_writes", "settled_reads")),
                     format_percentiles(phase["all"]), f"{phase['worst_second_p99_ms']:.0f}", phase["leader"]])
    print_table(["Phase", "Answered a second", "Unknown", "Settled sale writes: p50, p99", "Whole sale",
                 "Settled home reads", "All operations", "Worst second", "Leader"], rows)


def format_arrivals(delays_by_replica):
    """Returns the milliseconds until half, 90% and all of the replicas had arrived, and the last two."""
    ordered = sorted(delays_by_replica, key=delays_by_replica.get)
    ranks = [math.ceil(len(ordered) / 2), math.floor(len(ordered) * 0.9), len(ordered)]
    return [*(f"{delays_by_replica[ordered[rank - 1]] / 1000:.0f}" for rank in ranks), ", ".join(ordered[-2:])]


def print_arrivals(phases, start_at, replicas, traces):
    rows = []
    for phase in phases:
        start, end = (int((start_at + phase["start_s"] + offset) * 1e6) for offset in (0, phase["duration_s"]))
        offsets = [tracing.estimate_offset(traces, replica, end) for replica in range(len(traces))]
        last_index = max(trace.find_status(end + offset).detail for trace, offset in zip(traces, offsets))
        rows.append([phase["name"], "Applied its last entry, after its end", *format_arrivals({
            name: trace.find_first("STATUS", "value", last_index).micros - offset - end
            for name, trace, offset in zip(replicas, traces, offsets)})])
        region = get_region(replicas[traces[0].find_status(end - SETTLING_S * 1_000_000 // 2).peer])
        leaders = list_replicas(replicas, region)
        if traces[0].find_status(start).peer not in leaders:
            rows.append([phase["name"], f"Followed a leader in {region}, after its start", *format_arrivals({
                name: next(status.micros for status in trace.events["STATUS"] if status.micros >= start and status.peer in leaders)
                - tracing.estimate_offset(traces, replica, start) - start
                for replica, (name, trace) in enumerate(zip(replicas, traces))})])
    print_table(["Phase", "State", "Half, ms", "90%", "Last", "The last two"], rows)


def print_stages(phases, start_at, replicas, traces):
    header, columns = ["Stage, mean ms"], []
    for phase in phases:
        for region in list_home_regions(phase):
            start, end = get_settled_interval(phase, start_at)
            gateways = list_replicas(replicas, region)
            results = tracing.follow_writes(traces, gateways, start * 1e6, end * 1e6, phase["replication_quorum"])
            followed = sorted(filter(None, results), key=lambda result: sum(result[0]))
            if not followed:
                continue
            percent = math.ceil(len(followed) / 100)
            for label, writes in (("fastest 1%", followed[:percent]), ("all", followed), ("slowest 1%", followed[-percent:])):
                means = [fmean(stage) / 1000 for stage in zip(*(stages for stages, _ in writes))]
                follower, count = Counter(follower for _, follower in writes).most_common(1)[0]
                header.append(f"{phase['name']}, {label}")
                columns.append([*(f"{mean:.2f}" for mean in (*means, sum(means))),
                                f"{replicas[follower]}, {count / len(writes):.0%}", f"{len(writes)} of {len(results)}"])
    print_table(header, zip([*tracing.STAGES, "Sum", "Deciding follower", "Writes followed"], *columns))


def get_settled_interval(phase, start_at):
    start = start_at + phase["start_s"]
    return start + (SETTLING_S if phase["duration_s"] > SETTLING_S else 0), start + phase["duration_s"]


def print_machines(phases, start_at, directory):
    samples = {path.name.removesuffix(".machine.jsonl"): machines.read_samples(path)
               for path in sorted(directory.glob("*.machine.jsonl"))}
    for phase in phases:
        start, end = get_settled_interval(phase, start_at)
        rows = []
        for name, machine_samples in samples.items():
            use = machines.measure_interval(machine_samples, start, end)
            shares = machines.classify_stacks(
                path for path in directory.glob(f"{name}.*.collapsed") if start <= int(path.suffixes[-2][1:]) < end)
            cores = [use["process"] * shares.get(kind, 0) for kind in ("computing", "sockets", "files", "wake-ups")]
            rows.append([name, *(f"{value / use['core_count']:.1%}" for value in (
                use["process"], *cores, use["busy"] - use["process"], use["steal"], use["idle"])),
                f"{use['disk_busy']:.0%}", f"{use['sent_mbit_s']:.0f}",
                "; ".join(f"{thread.removeprefix('sunlog-')} {running:.0%} + {runnable:.0%}"
                          for thread, running, runnable in use["threads"][:3])])
        print_table([phase["name"], "Process", "Computing", "Sockets", "Files", "Wake-ups", "Rest of the machine", "Steal",
                     "Idle", "Disk busy", "Mbit/s sent", "Busiest threads: running + runnable"], rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--start-at", type=float, required=True, help="the Unix time at which the first phase started")
    parser.add_argument("--replicas", help="the replica ids in the cluster's order, separated by commas; reads their traces")
    arguments = parser.parse_args()
    phases = json.loads((arguments.directory / "report.json").read_text())["phases"]
    print_latencies(phases)
    if arguments.replicas:
        replicas = arguments.replicas.split(",")
        traces = [tracing.Trace(arguments.directory / f"{name}.csv.gz") for name in replicas]
        print_arrivals(phases, arguments.start_at, replicas, traces)
        print_stages(phases, arguments.start_at, replicas, traces)
    print_machines(phases, arguments.start_at, arguments.directory)


if __name__ == "__main__":
    main()
