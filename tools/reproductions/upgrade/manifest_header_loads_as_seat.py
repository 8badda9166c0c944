#!/usr/bin/env python3
"""C3: a repeated header with only one known heading in place loads as a seat. --control: it equals the first header."""
from serve_cluster import *

CASES = [("Section,Row,Seat", "Block,Row,Number", "%s,A,%d"),
         ("Section,Row,Seat", "Row,Section,Number", "%s,A,%d"), ("Section,Row,Seat", "Section,Row,Number", "%s,A,%d"),
         ("Section,Row,Seat", "Section,Row No,Seat Num", "%s,A,%d")]


def run_test():
    violations = []
    with ServeCluster(1) as cluster:
        for number, (first, second, line) in enumerate(CASES):
            lines = [first, line % ("Stalls", 1), line % ("Stalls", 2), first if IS_CONTROL else second, line % ("Circle", 7)]
            (cluster.root / "map.csv").write_text("\n".join(lines) + "\n")
            result = cluster.run_cli("event", "create", f"e{number}", "--map", cluster.root / "map.csv", "--endpoints", cluster.get_endpoints())
            seat_count = cluster.send_get("tokyo-1", f"/v1/events/e{number}").get("seats")
            log_step(second, result.returncode, seat_count, result.stderr)
            violations += [second] * (seat_count not in (None, 3))
    return violations


run_scenario(run_test)
