#!/usr/bin/env python3
"""Ditto marks in the first column make the manifest lose every second row without an error (C3).

The control repeats the value instead of the quotation mark.
"""
from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    mark = "Stalls" if IS_CONTROL else '"'
    with open(environment.get_path("map.tsv"), "w") as file:
        file.write("section\trow\tseats\nStalls\tA\t10\n" + "".join(f"{mark}\t{row}\t10\n" for row in "BCDE"))
    creation = cluster.run_cli("event", "create", "e", "--map", file.name, check=False)
    print(f"exit code {creation.returncode}, stdout {creation.stdout!r}, stderr {creation.stderr!r}")
    if creation.returncode != 0:
        return None
    sections = cluster.send_http("/v1/events/e/map")["sections"]
    rows = "".join(row["name"] for section in sections for row in section["rows"])
    return rows != "ABCDE" and f"the manifest has rows ABCDE, but the event has {rows}"


run_scenario(run_case)
