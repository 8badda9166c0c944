#!/usr/bin/env python3
"""Runs benchmark configurations alternately, and prints the median and worst of their results.

  compare.py run --out DIR --runs 3 'ours=./sunlog bench ...' 'jraft=./sunlog bench ...'
  compare.py show DIR/ours DIR/jraft
  compare.py list DIR/ours DIR/jraft

`run` adds `--out DIR/NAME/RUN` to each command, and records the machine's steal time on Linux.
`show` makes one column of each argument: a directory with a report.json, or with subdirectories
that have one. `list` prints each run by itself, with latencies in ms as p50/p99.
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
STEAL_FILE = "steal-percent.txt"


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
    for row, field in (("mean of all ms", "all"), ("settled mean of all ms", "settled_all")):
        mean_ms = compute_mean_ms([phase[field] for phase in report["phases"]])
        if mean_ms is not None:
            yield row, mean_ms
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
    if report["steal_percent"] is not None:
        yield "steal time %", report["steal_percent"]
    yield "unknown operations", report["unknown"]
    yield "failed operations", report["failed"]
    yield "runs with errors", int(bool(report["errors"]) or report["linearizable"] is False)
    yield "unchecked runs", int(report["linearizable"] is None)
    yield "void runs", int(report["void"])


def format_number(value):
    if value is None:
        return "-"
    if value == NEVER:
        return "never"
    return f"{value:.0f}" if value >= 100 else f"{value:.1f}" if value >= 10 else f"{value:.2f}"


def format_cell(row, values):
    if not values:
        return "-"
    if row in TOTAL_ROWS:
        return str(sum(values))
    return f"{format_number(statistics.median(values))} / {format_number(max(values))}"


def read_report(run_directory):
    """Returns the report, with the added fields `directory` and `steal_percent`."""
    steal_file = run_directory / STEAL_FILE
    steal_percent = float(steal_file.read_text()) if steal_file.exists() else None
    report = json.loads((run_directory / "report.json").read_text())
    return report | {"directory": run_directory.resolve(), "steal_percent": steal_percent}


def read_reports(directory):
    """Returns the reports, and the number of runs that left none."""
    if (directory / "report.json").exists():
        runs = [directory]
    else:
        runs = sorted(path for path in directory.iterdir() if path.is_dir())
    reports = [read_report(run) for run in runs if (run / "report.json").exists()]
    if not runs:
        sys.exit(f"compare.py: {directory} has no report.json and no subdirectory")
    return reports, len(runs) - len(reports)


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


def format_latency(latency):
    return f"{format_number(latency['p50_ms'])}/{format_number(latency['p99_ms'])}" if latency["count"] else "-"


def compute_mean_ms(latencies):
    count = sum(latency["count"] for latency in latencies)
    return sum(latency["mean_ms"] * latency["count"] for latency in latencies if latency["count"]) / count if count else None


def describe_phase(phase):
    """Returns one line. Its latencies are the settled ones, or those of the whole phase if it has none."""
    prefix = "settled_" if phase["settled_all"]["count"] else ""
    parts = [f"{phase['name']} led by {phase['leader']}, {phase['achieved_rate'] / 1000:.0f}k/s"]
    if phase["settle_s"]:
        parts.append(f"settle {format_number(phase['settle_s'])} s")
    for sale in phase["sales"]:
        home = phase["regions"][sale["region"]]
        parts.append(f"{sale['region']} w {format_latency(home[prefix + 'sale_writes'])}"
                     f" (whole {format_number(home['sale_writes']['p99_ms'])}) r {format_latency(home[prefix + 'reads'])}")
    home_regions = {sale["region"] for sale in phase["sales"]}
    other_writes = [region[prefix + "writes"] for name, region in phase["regions"].items() if name not in home_regions]
    parts.append("others " + ",".join(format_number(each["p99_ms"]) for each in other_writes if each["count"]))
    return "  " + "; ".join(parts)


def describe_run(report):
    """Yields a line for the run, one for each phase with a sale, and one for each fault."""
    phases = report["phases"]
    figures = {
        "generator p99": report["generator_lateness"]["p99_ms"],
        "steal %": report["steal_percent"],
        "mean": compute_mean_ms([phase["all"] for phase in phases]),
        "settled mean": compute_mean_ms([phase["settled_all"] for phase in phases]),
        "worst second": report["worst_second_p99_ms"],
        "CPU": report["server_cpu_s_per_million_ops"],
    }
    yield (f"{report['directory'].parent.name}/{report['directory'].name}: {'VOID' if report['void'] else 'valid'},"
           f" linearizable {report['linearizable']}, errors {len(report['errors'])}, unknown {report['unknown']},"
           f" moves {report['leader_moves']}, " + ", ".join(f"{name} {format_number(value)}" for name, value in figures.items()))
    yield from (describe_phase(phase) for phase in phases if phase["sales"])
    for fault in report["faults"]:
        yield (f"  {fault['action']} {','.join(fault['targets'])}: outage {format_number(fault['write_outage_s'])} s,"
               f" floor after {format_number(fault.get('survivor_floor_recovery_s'))} s")


def print_runs(directories):
    for directory in directories:
        reports, missing_count = read_reports(directory)
        for report in reports:
            print("\n".join(describe_run(report)))
        if missing_count:
            print(f"{directory}: {missing_count} runs have no report")


def parse_configuration(text):
    name, separator, command = text.partition("=")
    if not separator or not command or not name.replace("-", "").replace("_", "").isalnum():
        raise argparse.ArgumentTypeError(f"expected NAME=COMMAND with letters, digits, - or _ in NAME, but got {text!r}")
    return name, shlex.split(command)


def read_cpu_ticks():
    """Returns the machine's steal time and total CPU time since boot, or None without /proc/stat."""
    statistics_file = Path("/proc/stat")
    if not statistics_file.exists():
        return None
    ticks = [int(field) for field in statistics_file.read_text().split()[1:9]]
    return ticks[-1], sum(ticks)


def run_benchmark(command, output_directory, keep_history):
    """Returns the exit code. The history of a failed run is always kept."""
    output_directory.mkdir(parents=True)
    ticks_before = read_cpu_ticks()
    with open(output_directory / "output.log", "w") as log:
        exit_code = subprocess.call([*command, "--out", str(output_directory)], stdout=log, stderr=log)
    if ticks_before is not None:
        steal_ticks, total_ticks = (after - before for after, before in zip(read_cpu_ticks(), ticks_before))
        (output_directory / STEAL_FILE).write_text(f"{100 * steal_ticks / max(total_ticks, 1):.2f}\n")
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
    commands.add_parser("list", help="print each existing report").add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    try:
        if arguments.command == "show":
            print_table(arguments.directories)
        elif arguments.command == "list":
            print_runs(arguments.directories)
        elif not run_configurations(arguments):
            sys.exit(1)
    except OSError as error:
        sys.exit(f"compare.py: {error}")


if __name__ == "__main__":
    main()
