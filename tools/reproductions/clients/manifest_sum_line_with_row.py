#!/usr/bin/env python3
"""A subtotal line whose row cell is not empty is loaded as a section, without a warning (C3).

The control leaves the row cell of the subtotal lines empty.
"""
from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    row = "" if IS_CONTROL else "A-B"
    with open(environment.get_path("map.csv"), "w") as file:
        file.write(f"section,row,seats\nStalls,A,10\nStalls,B,10\nStalls Total,{row},20\n"
                   f"Circle,A,8\nCircle,B,8\nCircle Total,{row},16\nGrand Total,{row},36\n")
    creation = cluster.run_cli("event", "create", "e", "--map", file.name, check=False)
    print(f"exit code {creation.returncode}, stdout {creation.stdout!r}, stderr {creation.stderr!r}")
    if creation.returncode != 0:
        return None
    seat_count = cluster.send_http("/v1/events/e")["seats"]
    order = cluster.execute_write("/v1/events/e/orders", buyer="b", count=seat_count, adjacent=False)
    return seat_count != 36 and f"the hall has 36 seats, but {len(order['seats'])} were sold"


run_scenario(run_case)
