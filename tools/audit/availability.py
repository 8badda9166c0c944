"""Checks a record against the availability promises, one window at a time."""

import itertools
import math
from collections import Counter, defaultdict, namedtuple

from safety import get_definite_attempts, get_end_time
from transport import is_definite

MAX_WRITE_GAP_S = 10
MAX_PLANNED_P99_S = 2

Window = namedtuple("Window", "start end name mode")


def parse_windows(lines, records):
    """Parses lines 'MONOTONIC_TIME NAME MODE'. Each window lasts until the next one starts."""
    origin, stop = records["header"][0]["origin"], records["stop"][0]["time"]
    rows = [(float(time) - origin, name, mode) for time, name, mode in map(str.split, lines)]
    ends = [row[0] for row in rows[1:]] + [stop]
    return [Window(start, min(end, stop), name, mode)
            for (start, name, mode), end in zip(rows, ends) if start < stop]


def compute_worst_p99(attempts, cutoff):
    latencies = defaultdict(list)
    for attempt in attempts:
        latencies[int(attempt["start"])].append(min(attempt["end"], cutoff) - attempt["start"])
    return max((sorted(v)[math.ceil(0.99 * len(v)) - 1] for v in latencies.values()), default=0)


def describe_leaders(records, window):
    leaders = [status for status in records["status"] if status["role"] == "leader"]
    visible = [s for s in leaders if s["time"] < window.start][-1:]
    visible += [s for s in leaders if window.start <= s["time"] < window.end]
    moves, quorum_changes = (
        sum(a[key] != b[key] for a, b in itertools.pairwise(visible)) for key in ("gateway", "replication_quorum"))
    if not visible:
        return "no leader"
    first, last = (f"{s['gateway']}/t{s['term']}/w{s['replication_quorum']}" for s in (visible[0], visible[-1]))
    return f"{first} -> {last}, {moves} moves, {quorum_changes} quorum changes"


def compute_write_gaps(records, windows):
    """Yields each window's longest gap by gateway. A gap spans consecutive windows that require the gateway."""
    answer_times = defaultdict(list)
    for write in records["write"]:
        for attempt in get_definite_attempts(write):
            if attempt["start"] < get_end_time(write):  # A later duplicate needs no commit.
                answer_times[attempt["gateway"]].append(attempt["end"])
    gap_starts = {}
    for window in windows:
        excluded = window.mode.removeprefix("except:").split(",")
        times = {
            gateway: [gap_starts.get(gateway, window.start)]
            + sorted(time for time in answer_times[gateway] if window.start <= time < window.end)
            for gateway in records["header"][0]["gateways"] if gateway not in excluded}
        gap_starts = {} if window.mode == "none" else {gateway: values[-1] for gateway, values in times.items()}
        yield {gateway: max(b - a for a, b in itertools.pairwise([*values, window.end]))
               for gateway, values in times.items()}


def check_availability(records, windows):
    """Returns the violations, and one line of measurements for each window."""
    write_attempts = [attempt for write in records["write"] for attempt in write["attempts"]]
    violations, lines = [], []
    for window, successor, required in itertools.zip_longest(
            windows, windows[1:], compute_write_gaps(records, windows)):
        worst = max(required, key=required.get)
        if window.mode != "none" and required[worst] > MAX_WRITE_GAP_S:
            violations.append(("write_outage", f"{window.name}: { {g: round(v, 1) for g, v in required.items()} }"))
        attempts = [a for a in write_attempts + records["read"] if window.start <= a["start"] < window.end]
        # A planned window is not charged with what the next window's fault does to requests in flight.
        precedes_fault = window.mode == "planned" and successor and successor.mode != "planned"
        cutoff = window.end if precedes_fault else math.inf
        failures = Counter(
            a["answer"].get("reason") for a in attempts if not is_definite(a["answer"]) and a["end"] < cutoff)
        p99 = compute_worst_p99(attempts, cutoff)
        if window.mode == "planned" and failures:
            violations.append(("planned_failure", f"{window.name}: {dict(failures)}"))
        if window.mode == "planned" and p99 > MAX_PLANNED_P99_S:
            violations.append(("planned_latency", f"{window.name}: a second's p99 is {p99:.2f} s"))
        regional_count = sum(a["answer"].get("read_strategy") == "regional" for a in attempts)
        lines.append(
            f"{window.start:4.0f}-{window.end:.0f} s {window.name} [{window.mode}]: gap {required[worst]:.1f} s"
            f" at {worst}, p99 {p99:.2f} s, {failures.total()} unknown, {regional_count} regional reads;"
            f" {describe_leaders(records, window)}")
    return violations, lines
