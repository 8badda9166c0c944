#!/usr/bin/env python3
"""One label such as 12A disables a row's checks for text order and gaps, so distant seats sell as adjacent (C3, I5).

The control omits that label.
"""
from harness import IS_CONTROL, run_scenario

ROWS = {"gap": "1 2 2A 9 10 11 12".split(), "sorted": sorted([str(number) for number in range(1, 21)] + ["1A"])}


def run_case(environment):
    cluster = environment.start_cluster()
    violations = []
    for event_id, row in ROWS.items():
        row = [label for label in row if label.isdigit() or not IS_CONTROL]
        with open(environment.get_path("map.csv"), "w") as file:
            file.write("section,row,seat\n" + "".join(f"Stalls,B,{label}\n" for label in row))
        creation = cluster.run_cli("event", "create", event_id, "--map", file.name, check=False)
        print(event_id, creation.stdout.strip(), creation.stderr.strip())
        if creation.returncode == 0:
            seat_count = 4 if event_id == "gap" else 12
            seats = cluster.execute_write(f"/v1/events/{event_id}/orders", buyer="ada", count=seat_count)["seats"]
            labels = [cluster.send_http(f"/v1/events/{event_id}/seats/{seat}")["label"] for seat in seats]
            numbers = [int(label.rstrip("A")) for label in labels]
            if max(numbers) - min(numbers) >= seat_count:
                violations.append(labels)
    return violations and f"sold as adjacent: {violations}"


run_scenario(run_case)
