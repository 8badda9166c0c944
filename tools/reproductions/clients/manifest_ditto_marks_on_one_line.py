#!/usr/bin/env python3
"""Two ditto marks on one line merge their cells and shift the later ones, without an error (C3, I5).

The control repeats the text instead.
"""
from harness import IS_CONTROL, run_scenario


def create_event(environment, cluster, event_id, text):
    with open(environment.get_path("map.csv"), "w") as file:
        file.write(text)
    return cluster.run_cli("event", "create", event_id, "--map", file.name, check=IS_CONTROL).returncode == 0


def run_case(environment):
    cluster = environment.start_cluster()
    violations = []
    cells = "north,1" if IS_CONTROL else '","'
    if create_event(environment, cluster, "shifted", f"section,row,door,level,seats,tier\nStalls,A,north,1,20,2\nStalls,B,{cells},20,2\n"):
        seat_count = cluster.send_http("/v1/events/shifted/map")["sections"][0]["rows"][1]["seats"]
        if seat_count != 20:
            violations.append(f"row B has {seat_count} seats; expected 20")
    cells = "wheelchair,yes" if IS_CONTROL else '","'
    if create_event(environment, cluster, "restricted",
                    f"section,row,seats,category,restricted\nStalls,A,4,wheelchair,yes\nStalls,B,4,{cells}\nStalls,C,10,P1,\n"):
        seats = cluster.execute_write("/v1/events/restricted/orders", buyer="ada", count=2)["seats"]
        if seats[0] < 8:
            violations.append(f"best available sold the wheelchair spaces {seats}")
    return "; ".join(violations)


run_scenario(run_case)
