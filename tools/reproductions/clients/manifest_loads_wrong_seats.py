#!/usr/bin/env python3
"""C3: manifests load with exit code 0, but with seats that do not exist, or without some of their rows.

Each case has its trigger, its control, and the expected seat count. A refusal passes.
"""
from harness import IS_CONTROL, require_condition, run_scenario

SHEETS = "Section,Row,Seat\nStalls,1,1\nStalls,1,2\n%s\nCircle,1,7\nCircle,2,7\n"
QUOTED_ROWS = 'S,A,{0},"side view\nS,B,{0},\nS,C,{0},width 18"\nS,D,{0},\n'
RUNS, COUNTS = "section,row,first seat,last seat,seats,notes\n", "section,row,seats,notes\n"
CASES = {
    "header-with-bom": ("\ufeff" + SHEETS % "\ufeffSection,Row,Seat", "\ufeff" + SHEETS % "Section,Row,Seat", 4),
    "header-in-capitals": (SHEETS % "SECTION,ROW,SEAT", SHEETS % "Section,Row,Seat", 4),
    "header-reordered": (SHEETS % "Section,Seat,Row", SHEETS % "Section,Row,Seat", 4),
    "quote-second-seat-column": (RUNS + QUOTED_ROWS.format(",,10"), RUNS + QUOTED_ROWS.format("1,10,"), 40),
    "quote-decimal-counts": (COUNTS + QUOTED_ROWS.format("10.0"), COUNTS + QUOTED_ROWS.format("10"), 40),
    "subtotal-of-general-admission": (COUNTS + "Floor,,100\nFloor (all),,100\nCircle,A,5\n",
                                      COUNTS + "Floor,A,100\nFloor (all),,100\nCircle,A,5\n", 105),
    "subtotal-in-capitals": (COUNTS + "Stalls,A,20\nSTALLS (ALL),,20\nCircle,A,5\n",
                             COUNTS + "Stalls,A,20\nStalls (all),,20\nCircle,A,5\n", 25),
}


def run_case(environment):
    cluster = environment.start_cluster()
    violations = []
    for name, (trigger, control, expected_count) in CASES.items():
        with open(environment.get_path("map.csv"), "w", encoding="utf-8") as file:
            file.write(control if IS_CONTROL else trigger)
        creation = cluster.run_cli("event", "create", name, "--map", file.name, check=False)
        require_condition(creation.returncode == 0 or ", line " in creation.stderr, creation.stderr)
        seat_count = cluster.send_http(f"/v1/events/{name}")["seats"] if creation.returncode == 0 else None
        print(name, creation.returncode, seat_count)
        if seat_count not in (None, expected_count):
            violations.append(f"{name}: {seat_count} seats instead of {expected_count}")
    return "; ".join(violations)


run_scenario(run_case)
