#!/usr/bin/env python3
"""At 5 Mbit/s, a replica with a replaced disk cannot read a feed record of 3 MB through its peers (F2, F9; HANG-48's remainder).

COMMAND_BYTES of the record are its command. The control has a hundred times that bandwidth.
"""
import os, shutil, time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario

INDEXES = range(3)
COMMAND_BYTES = int(os.environ.get("COMMAND_BYTES", 0))
RESULT_BYTES = 3_000_000 - COMMAND_BYTES
RATE = int(os.environ.get("RATE", 625_000)) * (100 if IS_CONTROL else 1)


def get_port(source, target):
    return BASE_PORT + (target if source == target else 100 + 10 * source + target)


def run_case(environment):
    environment.compile_java("Chain", "Relay")
    relay = environment.start_java("Relay", *[f"{get_port(s, t)}:{BASE_PORT + t}:10" for s in INDEXES for t in INDEXES if s != t])
    relay.read_until("ready", echo=False)

    def start_replica(index):
        return environment.start_java("Chain", environment.get_path(f"data-{index}"), index, *[get_port(index, t) for t in INDEXES])

    def run_line(replica, line):
        replica.send_line(line)
        result = replica.read_until(line.split()[0] + " ", 200, echo=False)
        print(f"{line}: {result}")
        return result

    replicas = [start_replica(index) for index in INDEXES]
    for replica in replicas:
        replica.read_until("ready", echo=False)
    replicas[2].kill_process()
    shutil.rmtree(environment.get_path("data-2"))
    require_condition("ok=1" in run_line(replicas[0], f"commands 1 {RESULT_BYTES} 0 {COMMAND_BYTES}"), "the command failed")
    time.sleep(0.5)
    record_index = int(run_line(replicas[0], "state").split()[5])
    run_line(replicas[0], "serialcommands 150 24 0 1000000")
    relay.send_line(f"rate {RATE} " + " ".join(f"{get_port(i, 2)} {get_port(2, i)}" for i in range(2)))
    replica = start_replica(2)
    replica.read_until("ready", 150)
    results = []
    for _ in range(3):
        results.append(run_line(replica, f"read {record_index}"))
        time.sleep(8)
    return any(f"ok{RESULT_BYTES}" not in result for result in results) and f"reads on a ready replica returned {results}"


run_scenario(run_case)
