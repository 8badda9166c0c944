#!/usr/bin/env python3
"""Runs benchmark configurations alternately, and prints the median and worst of their results.

  compare.py run --out DIR --runs 3 'ours=./sunlog bench ...' 'jraft=./sunlog bench ...'
  compare.py show DIR/ours DIR/jraft

`run` adds `--out DIR/NAME/RUN` to each command. `show` makes one column of each argument: a
directory with a report.json, or with subdirectories that have one.
"""

import argparse
import json
import math
import shlex
import shutil
import statistics
import subprocess
import sys
from pathlib import Path

# Rows that are summed over the runs; all others show the median and the maximum.
TOTAL_ROWS = ("unknown operations", "failed operations", "runs with errors", "unchecked runs", "void runs")
NEVER = math.inf


def get_hot_region(phase):
    regions = phase["regions"]
    return max(regions, key=lambda name: regions[name]["reads"]["count"] + regions[name]["writes"]["count"])


def get_handoff_gaps(report):
    """Yields (row, value). A report with no `handoffs` gives only an upper bound."""
    if "handoffs" in report:
        for handoff in report["handoffs"]:
            if handoff["hot_write_gap_ms"] is not None:
                yield "hot write gap at a handoff ms", handoff["hot_write_gap_ms"]
        return
    for phase in report["phases"]:
        if phase["leader_moves"] > 0 and not report["faults"]:
            gap = phase["regions"][get_hot_region(phase)]["longest_write_gap_ms"]
            yield "hot write gap in a phase with a move ms", gap


def extract_figures(report):
    """Yields (row, value) for one run. A row can have several values, such as one for each kill."""
    for phase in report["phases"]:
        for sale in phase["sales"]:
            home = phase["regions"][sale["region"]]
            for row, latency in (
                (f"{sale['name']} settled write p99 ms", home["settled_sale_writes"]),
                (f"{sale['name']} whole write p99 ms", home["sale_writes"]),
                (f"{sale['name']} settled home read p99 ms", home["settled_reads"]),
            ):
                if latency["count"] > 0:
                    yield row, latency["p99_ms"]
    settled = [phase["settled_all"] for phase in report["phases"]]
    settled_count = sum(latency["count"] for latency in settled)
    if settled_count > 0:
        yield "settled mean of all ms", sum(each["mean_ms"] * each["count"] for each in settled) / settled_count
    yield "worst second p99 ms", report["worst_second_p99_ms"]
    if not report["faults"]:
        yield "longest settle s", max(phase["settle_s"] for phase in report["phases"])
    yield from get_handoff_gaps(report)
    for fault in report["faults"]:
        yield f"{fault['action']} write outage s", fault["write_outage_s"]
        for row, field in (("p99", "p99_recovery_s"), ("hot write p99", "hot_write_p99_recovery_s"),
                           ("survivor floor", "survivor_floor_recovery_s")):
            if field in fault:
                yield f"{fault['action']} until {row} is normal s", NEVER if fault[field] is None else fault[field]
    if report["server_cpu_s_per_million_ops"] is not None:
        yield "CPU s per million", report["server_cpu_s_per_million_ops"]
    yield "unknown operations", report["unknown"]
    yield "failed operations", report["failed"]
    yield "runs with errors", int(bool(report["errors"]) or report["linearizable"] is False)
    yield "unchecked runs", int(report["linearizable"] is None)
    yield "void runs", int(report["void"])


def format_number(value):
    if value == NEVER:
        return "never"
    return f"{value:.0f}" if value >= 100 else f"{value:.1f}" if value >= 10 else f"{value:.2f}"


def format_cell(row, values):
    if not values:
        return "-"
    if row in TOTAL_ROWS:
        return str(sum(values))
    return f"{format_number(statistics.median(values))} / {format_number(max(values))}"


def read_reports(directory):
    """Returns the reports, and the number of runs that left none."""
    if (directory / "report.json").exists():
        runs = [directory]
    else:
        runs = sorted(path for path in directory.iterdir() if path.is_dir())
    files = [run / "report.json" for run in runs if (run / "report.json").exists()]
    if not runs:
        sys.exit(f"compare.py: {directory} has no report.json and no subdirectory")
    return [json.loads(file.read_text()) for file in files], len(runs) - len(files)


def print_table(directories):
    columns = []
    report_counts = []
    for directory in directories:
        reports, missing_count = read_reports(directory)
        report_counts.append(f"{len(reports)} of {len(reports) + missing_count}")
        columns.append({})
        for report in reports:
            for row, value in extract_figures(report):
                columns[-1].setdefault(row, []).append(value)
    rows = sorted(dict.fromkeys(row for column in columns for row in column), key=lambda row: row in TOTAL_ROWS)
    table = [["median / worst", *(directory.resolve().name for directory in directories)]]
    table += [[row, *(format_cell(row, column.get(row, [])) for column in columns)] for row in rows]
    table.append(["runs with a report", *report_counts])
    widths = [max(map(len, cells)) for cells in zip(*table)]
    table.insert(1, ["-" * width for width in widths])
    for cells in table:
        print("| " + " | ".join(cell.ljust(width) for cell, width in zip(cells, widths)) + " |")


def parse_configuration(text):
    name, separator, command = text.partition("=")
    if not separator or not command or not name.replace("-", "").replace("_", "").isalnum():
        raise argparse.ArgumentTypeError(f"expected NAME=COMMAND with letters, digits, - or _ in NAME, but got {text!r}")
    return name, shlex.split(command)


def run_benchmark(command, output_directory, keep_history):
    """Returns the exit code. The history of a failed run is always kept."""
    output_directory.mkdir(parents=True)
    with open(output_directory / "output.log", "w") as log:
        exit_code = subprocess.call([*command, "--out", str(output_directory)], stdout=log, stderr=log)
    if exit_code == 0 and not keep_history:
        shutil.rmtree(output_directory / "history", ignore_errors=True)
    return exit_code


def run_configurations(arguments):
    """Returns whether every run exited with code 0."""
    directories = [arguments.out.resolve() / name for name, _ in arguments.configurations]
    for directory in directories:
        if directory.exists() or directories.count(directory) > 1:
            sys.exit(f"compare.py: {directory} exists or is named twice; choose another --out or NAME")
    succeeded = True
    for run in range(1, arguments.runs + 1):
        for directory, (name, command) in zip(directories, arguments.configurations):
            exit_code = run_benchmark(command, directory / str(run), arguments.keep_histories)
            print(f"run {run} of {name}: exit code {exit_code}", file=sys.stderr)
            succeeded &= exit_code == 0
    print_table(directories)
    return succeeded


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run the configurations alternately")
    run.add_argument("--out", type=Path, required=True)
    run.add_argument("--runs", type=int, choices=range(1, 101), metavar="N", default=3)
    run.add_argument("--keep-histories", action="store_true", help="also those of runs that passed")
    run.add_argument("configurations", type=parse_configuration, nargs="+", metavar="NAME=COMMAND")
    commands.add_parser("show", help="summarize existing reports").add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    try:
        if arguments.command == "show":
            print_table(arguments.directories)
        elif not run_configurations(arguments):
            sys.exit(1)
    except OSError as error:
        sys.exit(f"compare.py: {error}")


if __name__ == "__main__":
    main()
