#!/usr/bin/env python3
"""Three kinds of sum line load without a warning, so every seat sells twice (C3; docs/cli.md#seat-manifests).

The control omits the sum lines.
"""
from harness import IS_CONTROL, run_scenario

MANIFESTS = {
    "summary": (36, "section,row,seats\nStalls,A,10\nStalls,B,10\nCircle,A,8\nCircle,B,8\nTotal,Stalls,20\nTotal,Circle,16"),
    "category": (22, "section,row,category,seats\nStalls,A,P1,6\nStalls,A,P2,4\nStalls,A,Total,10\n"
                     "Stalls,B,P1,8\nStalls,B,P2,4\nStalls,B,Total,12"),
    "footer": (37, "section,row,seats\nStalls,A,10\nStalls,B,10\nCircle,A,8\nCircle,B,9\n"
                   "Stalls,Total seats,20\nCircle,Total seats,17"),
}


def run_case(environment):
    cluster = environment.start_cluster()
    violations = []
    for event_id, (seat_count, text) in MANIFESTS.items():
        with open(environment.get_path("map.csv"), "w") as file:
            file.writelines(line + "\n" for line in text.splitlines() if not (IS_CONTROL and "Total" in line))
        creation = cluster.run_cli("event", "create", event_id, "--map", file.name, check=IS_CONTROL)
        print(event_id, creation.stdout.strip(), creation.stderr.strip())
        if creation.returncode == 0 and "warning" not in creation.stderr:
            order = {"client_id": cluster.send_http("/v1/clients", {})["client_id"], "sequence": 1,
                     "buyer": "ada", "count": 2 * seat_count, "adjacent": False}
            if cluster.send_http(f"/v1/events/{event_id}/orders", order)["outcome"] == "ok":
                violations.append(f"{event_id}: sold {2 * seat_count} of {seat_count} seats")
    return "; ".join(violations)


run_scenario(run_case)
