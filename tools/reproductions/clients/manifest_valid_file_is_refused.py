#!/usr/bin/env python3
"""Valid manifests are refused as a sum line or as a stray quotation mark (C3).

The control has another section name, and a note without commas.
"""
from harness import IS_CONTROL, run_scenario

SECTION_NAME = "South Terrace" if IS_CONTROL else "TotalEnergies Terrace"
NOTE = "near bar" if IS_CONTROL else "near bar, toilets, exit"
MANIFESTS = {"name": f"section,row,seats\nNorth Terrace,,500\n{SECTION_NAME},,400\nStalls,A,10\n",
             "note": f'notes,section,row,seats\n"{NOTE}\nside view",Stalls,A,10\n'}


def run_case(environment):
    cluster = environment.start_cluster()
    errors = []
    for event_id, manifest in MANIFESTS.items():
        with open(environment.get_path("map.csv"), "w") as file:
            file.write(manifest)
        creation = cluster.run_cli("event", "create", event_id, "--map", file.name, check=False)
        if creation.returncode != 0:
            errors.append(creation.stderr.strip())
    return "; ".join(errors)


run_scenario(run_case)
