#!/usr/bin/env python3
"""Labels such as B1 escape the manifest's checks for gaps and text order, so distant seats sell as adjacent (C3, I5).

The control has the same manifests without the letter.
"""
from harness import IS_CONTROL, run_scenario

PREFIX = "" if IS_CONTROL else "B"


def run_case(environment):
    cluster = environment.start_cluster()
    violations = []
    for event_id, numbers in [("gap", [1, 2, 7, 8, 9, 10]), ("sorted", sorted(range(1, 21), key=str))]:
        with open(environment.get_path("map.csv"), "w") as file:
            file.write("section,row,seat\n" + "".join(f"Stalls,B,{PREFIX}{number}\n" for number in numbers))
        creation = cluster.run_cli("event", "create", event_id, "--map", file.name, check=False)
        print(event_id, creation.stdout.strip(), creation.stderr.strip())
        if creation.returncode == 0:
            seats = cluster.execute_write(f"/v1/events/{event_id}/orders", buyer="ada", count=4)["seats"]
            labels = [cluster.send_http(f"/v1/events/{event_id}/seats/{seat}")["label"] for seat in seats]
            print("  4 adjacent seats:", labels)
            if [numbers[seat] - numbers[seats[0]] for seat in seats] != [0, 1, 2, 3]:
                violations.append(labels)
    return violations and f"sold as adjacent: {violations}"


run_scenario(run_case)
