#!/usr/bin/env python3
"""Pipelined small commands with large results exhaust every replica's heap, also at each restart (B4, J10, L9).

The state is one counter. HEAP (default 2g) is each replica's -Xmx. The control submits the same commands one at a time.
"""
import os
import time

from harness import IS_CONTROL, SetupError, run_scenario, start_embedded_replicas

COMMAND_COUNT = int(os.environ.get("COMMAND_COUNT", "1000"))
RESULT_BYTES = int(os.environ.get("RESULT_BYTES", "1000000"))
os.environ.setdefault("HEAP", "2g")


def run_case(environment):
    environment.compile_java("Blobs")
    replicas = start_embedded_replicas(environment, "Blobs")
    # Ordinary load, which opens the leader's execution window.
    replicas[0].send_line("commands 30000 8 0")
    replicas[0].read_until("burst")
    replicas[0].send_line(f"{'serialcommands' if IS_CONTROL else 'commands'} {COMMAND_COUNT} {RESULT_BYTES} 0")
    try:
        replicas[0].read_until("burst", timeout_s=200)
    except SetupError:
        pass
    time.sleep(5)
    stopped_count = sum(replica.popen.poll() is not None for replica in replicas)
    if stopped_count == 0:
        return None
    failed_restart_count = 0
    for _ in range(2):
        for replica in replicas:
            replica.kill_process()
        try:
            replicas = start_embedded_replicas(environment, "Blobs")
            replicas[0].send_line("write")
            if " ok " in replicas[0].read_until("write"):
                break
        except SetupError:
            replicas = environment.processes[-3:]
        time.sleep(5)
        print("exit codes after a restart:", [replica.popen.poll() for replica in replicas])
        failed_restart_count += 1
    return f"{stopped_count} of 3 replicas stopped; {failed_restart_count} of 2 restarts failed too"


run_scenario(run_case)
