#!/usr/bin/env python3
"""In a row of consecutive numbers without 5 and 7, seats 4, 6 and 8 are sold as adjacent (C3, I5).

The control's row lacks only 5.
"""
from harness import IS_CONTROL, run_scenario


def run_case(environment):
    cluster = environment.start_cluster()
    numbers = [number for number in range(1, 21) if number not in ([5] if IS_CONTROL else [5, 7])]
    with open(environment.get_path("map.csv"), "w") as file:
        file.write("section,row,seat\n" + "".join(f"Stalls,A,{number}\n" for number in numbers))
    cluster.run_cli("event", "create", "e", "--map", file.name)
    order = cluster.execute_write("/v1/events/e/orders", buyer="b", count=6)
    labels = [numbers[seat] for seat in order["seats"]]
    print("adjacent seats:", labels)
    return labels[-1] - labels[0] != 5 and f"an order of 6 adjacent seats got {labels}"


run_scenario(run_case)
