#!/usr/bin/env python3
"""Manifests that are refused or misread (C3, I5). CASE selects note, gap or subtotal; the default is all.

In the control the note has one line, the gap is one number wider, and the subtotal has a space before its last character.
"""
import csv
import os

from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    violations = {}

    def create_event(name, rows, *options):
        with open(environment.get_path(name + ".csv"), "w", encoding="utf-8-sig", newline="") as file:
            csv.writer(file).writerows(rows)
        result = cluster.run_cli("event", "create", name, "--map", file.name, *options, check=False)
        print(name, result.returncode, result.stdout, result.stderr)
        return result

    note = "Restricted view" + (" " if IS_CONTROL else "\n") + "Seats 3, 4, 5, 6"
    if create_event("note", [["section", "row", "seats", "notes"], ["Stalls", "A", 10, note], ["Stalls", "B", 10, ""]],
                    "--total-seats", "20").returncode:
        violations["note"] = "a file with a two-line note is refused despite its total"

    labels = "1 2 3A 3B 4A 4B".split() + [str(number + IS_CONTROL) for number in (7, 8, 9)]
    create_event("gap", [["section", "row", "seat"]] + [["Stalls", "A", label] for label in labels])
    client_id = cluster.send_http("/v1/clients", {})["client_id"]
    order = cluster.send_http("/v1/events/gap/orders", {"client_id": client_id, "sequence": 1, "buyer": "b", "count": 9})
    print(order)
    if order["outcome"] == "ok":
        violations["gap"] = f"{labels} were sold as adjacent"

    caption = " 計" if IS_CONTROL else "計"
    rows = [row for floor in ("1階", "2階") for row in ([floor, "A", 10], [floor, "B", 10], [floor + caption, "", 20])]
    result = create_event("subtotal", [["section", "row", "seats"]] + rows)
    if result.returncode == 0 and not result.stderr:
        violations["subtotal"] = "40 seats were loaded as 80 without a warning"
    return "; ".join(text for name, text in violations.items() if os.environ.get("CASE", name) == name)


run_scenario(run_case)
