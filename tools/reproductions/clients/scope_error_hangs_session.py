#!/usr/bin/env python3
"""A checked exception or an Error from getCommandScope hangs a session, or stops the replica (J10; HANG-17 again).

KEY_LENGTH=-2: EOFException. KEY_LENGTH=2147483647: OutOfMemoryError from `new byte[length]`. With FIRST=1 it is the session's
first command. The control uses -1, which throws NegativeArraySizeException.
"""
import os

from harness import IS_CONTROL, SetupError, run_scenario, start_embedded_replicas

KEY_LENGTH = -1 if IS_CONTROL else int(os.environ.get("KEY_LENGTH", "2147483647"))


def run_case(environment):
    environment.compile_java("Blobs")
    os.environ["JAVA_TOOL_OPTIONS"] = "-Dtimeout=2"
    replica = start_embedded_replicas(environment, "Blobs")[0]
    if not os.environ.get("FIRST"):
        replica.send_line("write")
        replica.read_until("write")
    for line in [f"write {KEY_LENGTH}", "write"]:
        replica.send_line(line)
        try:
            outcome = replica.read_until("write", timeout_s=20)
        except SetupError:
            return f"{line!r} did not return within 20 s" if replica.popen.poll() is None else "the replica has stopped"
    return " ok " not in outcome and "a valid command failed: " + outcome


run_scenario(run_case)
