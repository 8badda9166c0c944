#!/usr/bin/env python3
"""C3: a stray quotation mark removes rows from a manifest without an error if a space precedes the seat counts.

The control has no padding.
"""

from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    seat_count = "10" if IS_CONTROL else " 10 "
    notes = {"A": '"side view', "B": "", "C": 'width 18"', "D": ""}
    with open(environment.get_path("map.tsv"), "w") as file:
        file.write("section\trow\tseats\tnotes\n" + "".join(f"Stalls\t{row}\t{seat_count}\t{note}\n" for row, note in notes.items()))
    creation = cluster.run_cli("event", "create", "e", "--map", file.name, check=False)
    print(creation.returncode, creation.stdout.strip(), creation.stderr.strip())
    if creation.returncode != 0:
        return None
    rows = "".join(row["name"] for row in cluster.send_http("/v1/events/e/map")["sections"][0]["rows"])
    return rows != "ABCD" and f"the manifest has rows ABCD, but the event has {rows}"


run_scenario(run_case)
