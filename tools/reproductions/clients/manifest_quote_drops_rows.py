#!/usr/bin/env python3
"""Ditto marks in an ignored column make the manifest lose every second row without an error (C3).

The control has the word "ditto" instead of the quotation mark.
"""
from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    mark = "ditto" if IS_CONTROL else '"'
    with open(environment.get_path("map.tsv"), "w") as file:
        file.write("section\trow\tseats\tnotes\nStalls\tA\t10\tside view\n"
                   + "".join(f"Stalls\t{row}\t10\t{mark}\n" for row in "BCDE"))
    creation = cluster.run_cli("event", "create", "e", "--map", file.name, check=False)
    print(creation.stdout.strip(), creation.stderr.strip())
    if creation.returncode != 0:
        return None
    rows = "".join(row["name"] for row in cluster.send_http("/v1/events/e/map")["sections"][0]["rows"])
    return rows != "ABCDE" and f"the manifest has rows ABCDE, but the event has {rows}"


run_scenario(run_case)
