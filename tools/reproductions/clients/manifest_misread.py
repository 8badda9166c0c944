#!/usr/bin/env python3
"""Manifests load wrongly without a warning, or are refused for a false cause (C3). CASE selects one case."""
import os
from harness import IS_CONTROL, run_scenario


def format_row(labels):
    return "section,row,seat\n" + "".join(f"S,A,{label}\n" for label in labels.split())


# name: (text, trigger, replacement of the trigger in the control, expected seat count, expected aisles of the first row)
CASES = {
    "ditto": ('section,row,seats,notes\nS,A,10,pillar\nS,B,10," (left only)\nS,C,10,\nS,D,10,"\nS,E,10,\n', '"', "pillar", 50, []),
    "subtotal": ("section,row,seats\n1階,A,10\n1階,B,10\n1階 集計,,20\n2階,A,8\n2階,B,8\n2階 集計,,16\n", "集計", "小計", 36, []),
    "aisle": (format_row("7 9 11 12A 15 17"), "12A", "13", 6, []),
    "aisle2": (format_row("11 12 12A 12B 15 16"), "12B", "14", 6, []),
    "fullwidth": (format_row("１番 ２番 ９番 １０番"), "番", "", 4, [2]),
    "blank": ('section,row,seats,notes\r\nS,A,10,"\n"\r\nS,B,10,x\r\n', '"\n"', "", 20, []),
}


def run_case(environment):
    cluster = environment.start_cluster()
    violations = []
    for name, (text, trigger, replacement, seat_count, aisles) in CASES.items():
        if os.environ.get("CASE", name) != name:
            continue
        with open(environment.get_path("map.csv"), "w", newline="") as file:
            file.write(text.replace(trigger, replacement) if IS_CONTROL else text)
        creation = cluster.run_cli("event", "create", name, "--map", file.name, check=False)
        print(name, creation.stdout.strip(), creation.stderr.strip())
        if creation.returncode != 0:
            if name not in ["ditto", "subtotal"]:
                violations.append(f"{name}: a valid file is refused")
            continue
        sections = cluster.send_http(f"/v1/events/{name}/map")["sections"]
        actual = (sum(section["seats"] for section in sections), sections[0]["rows"][0].get("aisles_after", []))
        if actual != (seat_count, aisles):
            violations.append(f"{name}: (seats, aisles) is {actual}, expected {(seat_count, aisles)}")
    return "; ".join(violations)


run_scenario(run_case)
