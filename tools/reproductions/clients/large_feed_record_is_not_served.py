#!/usr/bin/env python3
"""A replica with a replaced disk cannot read a feed record of over 4 MiB through its peers (F2, F9; a sibling of HANG-20).

One command has 2 MiB, and so has its result. In the control the result has 1 MiB.
"""
import shutil
import time

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario

INDEXES = range(5)


def get_port(source, target):
    return BASE_PORT + (target if source == target else 100 + 10 * source + target)


def run_case(environment):
    environment.compile_java("Blobs", "Relay")
    relay = environment.start_java("Relay", *[f"{get_port(s, t)}:{BASE_PORT + t}:0" for s in INDEXES for t in INDEXES if s != t])
    relay.read_until("ready", echo=False)

    def start_replica(index):
        return environment.start_java("Blobs", environment.get_path(f"data-{index}"), index, *[get_port(index, t) for t in INDEXES])

    replicas = [start_replica(index) for index in INDEXES]
    for replica in replicas:
        replica.read_until("ready", echo=False)
    replicas[4].kill_process()
    shutil.rmtree(environment.get_path("data-4"))
    for line in [f"commands 1 {(1 if IS_CONTROL else 2) << 20} 0 {(2 << 20) - 12}", "serialcommands 400 8 0 1000000"]:
        replicas[0].send_line(line)
        require_condition("no result" not in replicas[0].read_until("burst", 120), "a command failed")
    relay.send_line("rate 12500000 " + " ".join(f"{get_port(i, 4)} {get_port(4, i)}" for i in range(4)))
    replica = start_replica(4)
    replica.read_until("ready")
    start_time, next_index, failure_count = time.monotonic(), 1, 0
    while next_index < 30 and time.monotonic() - start_time < 120:
        replica.send_line(f"feed {next_index}")
        words = replica.read_until("feed", echo=False).split()
        if words[0] == "ok":
            next_index = int(words[1])
        else:
            failure_count += 1
    elapsed_s = time.monotonic() - start_time
    print(f"the first 30 indexes took {elapsed_s:.0f} s, with {failure_count} failures")
    return failure_count >= 2 and f"readCommands on a ready replica threw FeedUnavailableException for {elapsed_s:.0f} s"


run_scenario(run_case)
