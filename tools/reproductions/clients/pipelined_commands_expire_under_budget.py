#!/usr/bin/env python3
"""J10: without a fault, commands of one AsyncNodeSession end as SessionExpired before their timeout, and never run.

Three embedded replicas have HEAP (default 512m). One session submits COUNT commands, each with SIZE_BYTES of command and
of result. --control has results of 24 bytes. --released uses the jars of RELEASED_CHECKOUT. Run it in a checkout.
"""
import glob
import os
import sys

from harness import IS_CONTROL, run_scenario, start_embedded_replicas

os.environ.setdefault("HEAP", "512m")
COUNT = int(os.environ.get("COUNT", 1000))
SIZE_BYTES = int(os.environ.get("SIZE_BYTES", 50_000))


def run_case(environment):
    environment.compile_java("Chain")
    if "--released" in sys.argv:
        build = max(glob.glob(os.environ["RELEASED_CHECKOUT"] + "/.sunlog-builds/*-cli"), key=os.path.getmtime)
        environment.class_path = environment.get_path("classes") + os.pathsep + build + "/*"
    replica = start_embedded_replicas(environment, "Chain")[1]

    def run_line(line):
        replica.send_line(line)
        result = replica.read_until(line.split()[0] + " ", 90, echo=False)
        print(f"{line}: {result}", flush=True)
        return result

    run_line("commands 2000 24 0 0")
    for _ in range(3):
        result = run_line(f"commands {COUNT} {24 if IS_CONTROL else SIZE_BYTES} 0 {SIZE_BYTES}")
        if "SessionExpired" in result:
            run_line("state")
            run_line("dump 1")
            with open(environment.get_path("data-1.feed")) as feed, open(environment.get_path("data-1.history")) as history:
                executed_ids = {line.split()[2] for line in feed}
                unknown_ids = {line.split()[1] for line in history if " unknown " in line}
            return f"{len(unknown_ids)} of {COUNT} commands are unknown; {len(unknown_ids & executed_ids)} of those were executed"


run_scenario(run_case)
